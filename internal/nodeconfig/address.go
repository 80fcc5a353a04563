package nodeconfig

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
)

// PortsPerNode counts the peer port, the direct port and the HTTP port, which the tools allocate consecutively.
const PortsPerNode = 3

var dnsNamePattern = regexp.MustCompile(`^[A-Za-z0-9]([A-Za-z0-9.-]{0,118}[A-Za-z0-9])?$`)

// CheckHost checks that other nodes can dial host: an IP address or a DNS name that fits an Address.
func CheckHost(host string) error {
	address, err := netip.ParseAddr(host)
	if err == nil && !address.IsUnspecified() && address.Zone() == "" || err != nil && dnsNamePattern.MatchString(host) {
		return nil
	}
	return fmt.Errorf("host=%q, expected a DNS name or an IP address that other nodes can dial, without a port", host)
}

// ChooseListenAddress returns the address to bind for a node that others reach at host. A host
// that is not loopback may be a DNS name or a translated address, so the node binds every interface.
func ChooseListenAddress(host string) string {
	address, err := netip.ParseAddr(host)
	switch {
	case host == "localhost":
		return "127.0.0.1"
	case err == nil && address.IsLoopback():
		return host
	case err == nil && address.Is6():
		return "::"
	default:
		return "0.0.0.0"
	}
}

// GetHost returns the host at which others reach the node.
func (n Node) GetHost() string { return cmp.Or(n.AdvertiseAddress, n.ListenAddress, "127.0.0.1") }

// GetLocalAPIURL returns the URL at which the node's own machine reaches its API.
func (n Node) GetLocalAPIURL() string {
	scheme := "http://"
	if n.TLSCertificate != "" {
		scheme = "https://"
	}
	return scheme + GetLocalAddress(n.HTTPAddress, n.HTTPPort)
}

// GetLocalAddress returns the host:port at which a machine reaches its own listener. An empty listenAddress means loopback.
func GetLocalAddress(listenAddress string, port int) string {
	host := cmp.Or(listenAddress, "127.0.0.1")
	if address, err := netip.ParseAddr(host); err == nil && address.IsUnspecified() {
		host = "localhost"
	}
	return net.JoinHostPort(host, strconv.Itoa(port))
}
