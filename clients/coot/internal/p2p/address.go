package p2p

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"

	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
)

// ToMultiaddr converts an Address of network.md to a TCP multiaddress.
func ToMultiaddr(address string) (multiaddr.Multiaddr, error) {
	if endpoint, err := netip.ParseAddrPort(address); err == nil {
		return manet.FromNetAddr(net.TCPAddrFromAddrPort(endpoint))
	}
	// Anything else must be a DNS name, which libp2p resolves at each dial. A slash in it would add protocols.
	match := namedAddress.FindStringSubmatch(address)
	if match == nil {
		return nil, fmt.Errorf("address=%.130q, expected host:port with an IPv4 address, a bracketed IPv6 address or a DNS name", address)
	}
	return multiaddr.NewMultiaddr("/dns/" + match[1] + "/tcp/" + match[2])
}

var namedAddress = regexp.MustCompile(`^([0-9A-Za-z_.-]+):([0-9]+)$`)
