package main

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// includeSubmittedOperations puts a proxy before the node that includes each operation in an unfinalized block.
func (f *operatorFixture) includeSubmittedOperations(afterInclusion func()) {
	nodeURL, err := url.Parse(f.NodeURLs[0])
	f.requireNoError(err)
	mux := http.NewServeMux()
	mux.Handle("/", httputil.NewSingleHostReverseProxy(nodeURL))
	mux.HandleFunc("POST /puddlewick/v1/operations", func(writer http.ResponseWriter, request *http.Request) {
		var signed types.SignedOperation
		body, err := io.ReadAll(request.Body)
		if err == nil {
			err = ssz.UnmarshalAny(body, &signed)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		f.network.IncludeOperation(signed)
		afterInclusion()
		fmt.Fprintf(writer, `{"data":{"root":"%s"}}`, ssz.HashTreeRoot(signed.Operation))
	})
	server := httptest.NewServer(mux)
	f.t.Cleanup(server.Close)
	f.NodeURLs[0] = server.URL
}

// Serial 77 stands for a credential of version 0.2.0. The stall ends only after both inclusions.
// While the command waits, the operator may already replace the key.
func TestRevocationInAStallSubmitsEverySerial(t *testing.T) {
	for _, fileState := range []string{"unchanged", "deleted", "replaced"} {
		t.Run(fileState, func(t *testing.T) {
			f := newOperatorFixture(t)
			issuer, path := f.getGenesisIssuer(), filepath.Join(f.directory, "node.credential")
			f.requireNoError(keys.WriteEd25519File(filepath.Join(f.directory, "genesis.key"), issuer.Key.(ed25519.PrivateKey), keys.Unsynced))
			f.requireNoError(os.WriteFile(path, fmt.Appendf(nil, "%x\n", ssz.MarshalUnchecked(issuer.Issue(types.RoleNode, [32]byte{7}, 77))), 0o600))
			f.requireNoError(issuer.Install(path, types.RoleNode, [32]byte{7}))
			var inclusionCount atomic.Int32
			f.includeSubmittedOperations(func() {
				if inclusionCount.Add(1) < 2 {
					return
				}
				defer f.network.Advance()
				var err error
				if fileState != "unchanged" {
					err = os.Remove(path)
				}
				if err == nil && fileState == "replaced" {
					err = issuer.Install(path, types.RoleNode, [32]byte{8})
				}
				if err != nil {
					t.Error(err)
				}
			})
			err := f.tryCommand("credential revoke DIR/node.credential --member-key DIR/genesis.key --submit --timeout 30s")
			if err != nil || inclusionCount.Load() != 2 {
				t.Errorf("error=%v after %d operations, expected none after 2", err, inclusionCount.Load())
			}
		})
	}
}
