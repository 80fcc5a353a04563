package limits

import "net/netip"

// ParseSource returns the IPv4 address, or the first 64 bits of the IPv6 address, of a remote ip:port (NET-TRANSPORT-2).
// Any other address gives the zero value.
func ParseSource(address string) netip.Prefix {
	parsed, _ := netip.ParseAddrPort(address)
	ip := parsed.Addr().Unmap()
	source, _ := ip.Prefix(min(ip.BitLen(), 64))
	return source
}
