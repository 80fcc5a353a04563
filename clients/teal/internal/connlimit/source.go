package connlimit

import "net/netip"

// ParseSource returns the IPv4 address, or the first 64 bits of the IPv6 address, of a connection's remote
// host:port (NET-TRANSPORT-2). All addresses that do not parse share the zero prefix.
func ParseSource(remoteAddress string) netip.Prefix {
	const ipv6SourceBits = 64
	parsed, _ := netip.ParseAddrPort(remoteAddress)
	address := parsed.Addr().Unmap()
	source, _ := address.Prefix(min(address.BitLen(), ipv6SourceBits))
	return source
}
