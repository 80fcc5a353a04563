package p2p

import "testing"

func TestAddressBecomesOneHostAndPort(t *testing.T) {
	for address, expected := range map[string]string{
		"10.0.0.1:9000": "/ip4/10.0.0.1/tcp/9000", "[::1]:0": "/ip6/::1/tcp/0", "[::]:1": "/ip6/::/tcp/1",
		"node-1.bank.example:65535": "/dns/node-1.bank.example/tcp/65535",

		"": "", "bank.example": "", ":9000": "", "::1:9000": "", "bank.example:65536": "",
		"bank.example/tcp/1/dns/other:9000": "", "bank.example:1/ws": "",
	} {
		if actual, err := ToMultiaddr(address); actual.String() != expected || (err != nil) != (expected == "") {
			t.Errorf("address=%q gives %q with error=%v, expected %q", address, actual, err, expected)
		}
	}
}
