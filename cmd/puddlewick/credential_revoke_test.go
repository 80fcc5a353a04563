package main

import (
	"context"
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

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/knownbugs"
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
		if err == nil {
			err = f.checkMemberNonce(request.Context(), signed.Operation)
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

// checkMemberNonce fails unless operation has its member's next nonce at the head.
func (f *operatorFixture) checkMemberNonce(ctx context.Context, operation types.Operation) error {
	pool := f.network.NewPool(0, f.network)
	defer pool.Close()
	head, err := governance.GetManifest(ctx, pool, sdk.Head)
	if err != nil {
		return err
	}
	if expected := head.Core.Members[operation.Member].Nonce; operation.Nonce != expected {
		return fmt.Errorf("nonce=%d, expected %d", operation.Nonce, expected)
	}
	return nil
}

// writeRenewedCredential writes genesis.key, and a node.credential whose key has two serials.
// Serial 77 stands for a credential of version 0.2.0.
func (f *operatorFixture) writeRenewedCredential() (path string) {
	issuer, path := f.getGenesisIssuer(), filepath.Join(f.directory, "node.credential")
	f.requireNoError(keys.WriteEd25519File(filepath.Join(f.directory, "genesis.key"), issuer.Key.(ed25519.PrivateKey), keys.Unsynced))
	f.requireNoError(os.WriteFile(path, fmt.Appendf(nil, "%x\n", ssz.MarshalUnchecked(issuer.Issue(types.RoleNode, [32]byte{7}, 77))), 0o600))
	f.requireNoError(issuer.Install(path, types.RoleNode, [32]byte{7}))
	return path
}

// The stall ends only after both inclusions.
// While the command waits, the operator may already replace the key.
func TestRevocationInAStallSubmitsEverySerial(t *testing.T) {
	for _, fileState := range []string{"unchanged", "deleted", "replaced"} {
		t.Run(fileState, func(t *testing.T) {
			f := newOperatorFixture(t)
			issuer, path := f.getGenesisIssuer(), f.writeRenewedCredential()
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

func TestRevocationIsDraftedAgainAfterAReorgOfBothSerials(t *testing.T) {
	f := newOperatorFixture(t)
	f.writeRenewedCredential()
	var inclusionCount atomic.Int32
	f.includeSubmittedOperations(func() {
		switch inclusionCount.Add(1) {
		case 2:
			f.network.Reorganize()
		case 4:
			f.network.Advance()
		}
	})
	f.requireNoError(f.tryCommand("credential revoke DIR/node.credential --member-key DIR/genesis.key --submit --timeout 70s"))
	chain := f.network.GetFinalizedChain()
	if revocations := chain[len(chain)-1].State.Core.Revocations; len(revocations) != 2 {
		t.Errorf("finalized revocations=%v, expected 2", revocations)
	}
}

// Bug 786. The last submission stands for a node that republishes the orphaned operation (GOSSIP-OPERATION-5).
func TestOrphanedRotationDoesNotOverrideItsReplacement(t *testing.T) {
	f := newOperatorFixture(t)
	f.writeRenewedCredential()
	f.includeSubmittedOperations(func() {})
	rotateKey := func(seed byte, fileName string) {
		publicKey := keys.GetPublicKey(ed25519.NewKeyFromSeed(append(make([]byte, 31), seed)))
		f.requireNoError(f.tryCommand(fmt.Sprintf("governance create rotate-account-key 1 --public-key %s --member-key DIR/genesis.key --submit --wait included --output DIR/%s", publicKey, fileName)))
	}
	f.network.ApplyOperation(1, types.RevokeCredential{Serial: 7})
	rotateKey(1, "orphaned.json")
	f.network.Reorganize()
	rotateKey(2, "replacement.json")
	f.network.Advance()
	err := f.tryCommand("governance submit DIR/orphaned.json --wait included")
	knownbugs.ExpectFailure(t, err == nil, "error=%v for the orphaned rotation after its finalized replacement, expected a refusal", err)
}

// An earlier run revoked serial 77 at the head, and a reorg gives its nonce to another operation.
func TestRepeatedRevocationConfirmsTheEarlierSerial(t *testing.T) {
	f := newOperatorFixture(t)
	issuer, path := f.getGenesisIssuer(), f.writeRenewedCredential()
	renewed, err := keys.ReadCredentialFile(path)
	f.requireNoError(err)
	f.network.ApplyOperation(issuer.Member, types.RevokeCredential{Serial: 77})
	var inclusionCount atomic.Int32
	f.includeSubmittedOperations(func() {
		if inclusionCount.Add(1) == 1 {
			f.network.Reorganize()
			f.network.ApplyOperation(issuer.Member, types.RevokeCredential{Serial: 5})
			f.network.ApplyOperation(issuer.Member, types.RevokeCredential{Serial: renewed[0].Credential.Serial})
		}
		f.network.Advance()
	})
	err = f.tryCommand("credential revoke DIR/node.credential --member-key DIR/genesis.key --submit --timeout 30s")
	if err != nil || inclusionCount.Load() != 2 {
		t.Errorf("error=%v after %d operations, expected none after 2", err, inclusionCount.Load())
	}
}

// Bug 836. Serial 77 stands for a credential of version 0.2.0 by the genesis key.
func TestRevocationIgnoresCredentialOfRetiredGenesisKey(t *testing.T) {
	for _, isSuperseded := range []bool{false, true} {
		t.Run(fmt.Sprintf("superseded=%t", isSuperseded), func(t *testing.T) {
			f := newOperatorFixture(t)
			issuer, path := f.getGenesisIssuer(), f.writeRenewedCredential()
			if !isSuperseded {
				f.requireNoError(os.Rename(path+".superseded", path))
			}
			nextKey := ed25519.NewKeyFromSeed(append(make([]byte, 31), 9))
			issuer.Key = nextKey
			f.requireNoError(keys.WriteEd25519File(filepath.Join(f.directory, "next.key"), nextKey, keys.Unsynced))
			f.requireNoError(issuer.Install(path, types.RoleNode, [32]byte{7}))
			f.network.ApplyOperation(0, types.RotateMemberKey{Member: issuer.Member, PublicKey: keys.GetPublicKey(nextKey)})
			f.network.Advance()
			f.includeSubmittedOperations(func() { f.network.Advance() })
			f.requireNoError(f.tryCommand("credential revoke DIR/node.credential --member-key DIR/next.key --submit --timeout 30s"))
			chain := f.network.GetFinalizedChain()
			revocations := chain[len(chain)-1].State.Core.Revocations
			if len(revocations) != 1 || !credential.IsKeySerial(revocations[0].Serial, issuer.Member, issuer.GenesisRoot) {
				t.Errorf("finalized revocations=%v, expected only the derived serial", revocations)
			}
		})
	}
}
