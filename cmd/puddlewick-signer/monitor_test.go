package main

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"testing"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// startMonitoredSigner returns a function that waits for a response of the signer's metrics port.
func (f *fixture) startMonitoredSigner() func(path string, expectedCode int, pattern string) {
	// Other tests' sockets are on 127.0.0.1, so this port stays free after the listener is closed.
	listener := must(net.Listen("tcp", "127.0.0.2:0"))
	address := listener.Addr().(*net.TCPAddr)
	check(listener.Close())
	f.startSigner(faultsBinary, "--fault-file", f.getPath("faults.json"), "--metrics-address", address.IP.String(), "--metrics-port", fmt.Sprint(address.Port))
	return func(path string, expectedCode int, pattern string) {
		f.t.Helper()
		f.waitUntil(path+" with "+pattern, func() bool {
			response, err := http.Get("http://" + address.String() + path)
			if err != nil {
				return false
			}
			defer response.Body.Close()
			return response.StatusCode == expectedCode && regexp.MustCompile(pattern).Match(must(io.ReadAll(response.Body)))
		})
	}
}

func TestExpiryMetricFollowsTheAcceptedCredential(t *testing.T) {
	f := newFixture(t)
	current := must(keys.ReadCredentialFile(f.getPath("signer.credential")))[0]
	next := current
	next.Credential.Serial, next.Credential.ExpiryTime = 2, 500
	writeCredentials := func(expiryTime uint64) {
		current.Credential.ExpiryTime = expiryTime
		f.writeFile("signer.credential", fmt.Appendf(nil, "%x\n%x\n", ssz.MarshalUnchecked(current), ssz.MarshalUnchecked(next)))
	}
	f.runLocked(func() { f.refusedSerial = 2 })
	waitForResponse := f.startMonitoredSigner()
	f.waitForSignatures()
	const pattern = `credential_expiry_timestamp_seconds{.*} %d\n`
	writeCredentials(100)
	waitForResponse("/metrics", http.StatusOK, fmt.Sprintf(pattern, 100))
	f.runLocked(func() { // The rotation.
		f.refusedSerial = 1
		for conn := range f.conns {
			conn.Close()
		}
	})
	waitForResponse("/metrics", http.StatusOK, fmt.Sprintf(pattern, 500))
}

func TestMetricsAndHealthFollowTheNodes(t *testing.T) {
	f := newFixture(t)
	waitForResponse := f.startMonitoredSigner()
	f.waitUntil("a valid finalize vote", func() bool {
		signed := f.finalizeVotes[findLastSlot(f.finalizeVotes)]
		return types.VerifyBLS(f.key.PublicKey(), signed.Vote, testGenesisRoot, signed.Signature)
	})
	waitForResponse("/health", http.StatusOK, `"status":"ok","genesis_root":"0x090+","group_id":"0","usable_clients":3,"required_clients":2`)
	waitForResponse("/metrics", http.StatusOK, `puddlewick_signer_finalize_votes_total{group_id="0",member="0"} [1-9]`)
	waitForResponse("/metrics", http.StatusOK, `puddlewick_signer_usable_clients{.*} 3`)
	f.writeFile("faults.json", fmt.Appendf(nil, `{"blocked_keys": [%q, %q]}`, f.config.Nodes[1].PublicKey, f.config.Nodes[2].PublicKey))
	waitForResponse("/health", http.StatusServiceUnavailable, `usable clients=1.*coot: not connected`)
	waitForResponse("/metrics", http.StatusOK, `puddlewick_signer_healthy{.*} 0`)
}
