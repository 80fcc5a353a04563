package main

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
)

func TestMetricsAndHealthFollowTheNodes(t *testing.T) {
	f := newFixture(t)
	// Other tests' sockets are on 127.0.0.1, so this port stays free after the listener is closed.
	listener := must(net.Listen("tcp", "127.0.0.2:0"))
	address := listener.Addr().(*net.TCPAddr)
	check(listener.Close())
	f.startSigner(faultsBinary, "--fault-file", f.getPath("faults.json"), "--metrics-address", address.IP.String(), "--metrics-port", fmt.Sprint(address.Port))
	waitForResponse := func(path string, expectedCode int, pattern string) {
		t.Helper()
		f.waitUntil(path+" with "+pattern, func() bool {
			response, err := http.Get("http://" + address.String() + path)
			if err != nil {
				return false
			}
			defer response.Body.Close()
			return response.StatusCode == expectedCode && regexp.MustCompile(pattern).Match(must(io.ReadAll(response.Body)))
		})
	}
	f.waitUntil("a valid finalize vote", func() bool {
		signed := f.finalizeVotes[findLastSlot(f.finalizeVotes)]
		return types.VerifyBLS(f.key.PublicKey(), signed.Vote, testGenesisRoot, signed.Signature)
	})
	waitForResponse("/health", http.StatusOK, `"status":"ok"`)
	waitForResponse("/metrics", http.StatusOK, `puddlewick_signer_finalize_votes_total{group_id="0",member="0"} [1-9]`)
	waitForResponse("/metrics", http.StatusOK, `puddlewick_signer_usable_clients{.*} 3`)
	f.writeFile("faults.json", fmt.Appendf(nil, `{"blocked_keys": [%q, %q]}`, f.config.Nodes[1].PublicKey, f.config.Nodes[2].PublicKey))
	waitForResponse("/health", http.StatusServiceUnavailable, `usable clients=1.*coot: not connected`)
	waitForResponse("/metrics", http.StatusOK, `puddlewick_signer_healthy{.*} 0`)
}
