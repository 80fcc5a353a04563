package nodeconfig

import "net/netip"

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
