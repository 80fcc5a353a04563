package socket

import (
	"net"
	"net/netip"
)

// Source identifies a remote host: an IPv4 address, or the first 64 bits of an IPv6 address (NET-TRANSPORT-2).
type Source netip.Prefix

// GetSource returns the zero Source for a nil ip.
func GetSource(ip net.IP) Source {
	address, _ := netip.AddrFromSlice(ip)
	address = address.Unmap()
	return Source(netip.PrefixFrom(address, min(address.BitLen(), 64)).Masked())
}

// ParseSource takes a connection's remote ip:port.
func ParseSource(remoteAddress string) Source {
	parsed, _ := netip.ParseAddrPort(remoteAddress) // The address of a TCP connection is valid.
	return GetSource(parsed.Addr().AsSlice())
}
