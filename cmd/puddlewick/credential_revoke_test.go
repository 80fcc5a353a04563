package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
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
	head, err := governance.FetchUnprovedHead(ctx, pool, types.Position{})
	if err != nil {
		return err
	}
	if expected := head.Core.Members[operation.Member].Nonce; operation.Nonce != expected {
		return fmt.Errorf("GOV-3: nonce=%d, expected %d", operation.Nonce, expected)
	}
	return nil
}

// writeRenewedCredential writes genesis.key, and a node.credential that has replaced one with serial 77, as of version 0.2.0.
func (f *operatorFixture) writeRenewedCredential() (path string) {
	issuer, path := f.getGenesisIssuer(), filepath.Join(f.directory, "node.credential")
	f.requireNoError(keys.WriteEd25519File(filepath.Join(f.directory, "genesis.key"), issuer.Key.(ed25519.PrivateKey), keys.Unsynced))
	f.requireNoError(os.WriteFile(path, fmt.Appendf(nil, "%x\n", ssz.MarshalUnchecked(issuer.Issue(types.RoleNode, [32]byte{7}, 77))), 0o600))
	f.requireNoError(issuer.Install(path, types.RoleNode, [32]byte{7}))
	return path
}

// submitOrphanedRotation stands for a node that republishes an orphaned rotation (GOSSIP-OPERATION-5) after its replacement is finalized.
func (f *operatorFixture) submitOrphanedRotation() error {
	f.writeRenewedCredential()
	f.includeSubmittedOperations(func() {})
	rotateKey := func(seed byte, fileName string) {
		publicKey := keys.GetPublicKey(ed25519.NewKeyFromSeed(append(make([]byte, 31), seed)))
		f.requireNoError(f.tryCommand(fmt.Sprintf(
			"governance create rotate-account-key 1 --public-key %s --member-key DIR/genesis.key --submit --wait included --output DIR/%s", publicKey, fileName)))
	}
	f.network.ApplyOperation(1, types.RevokeCredential{Serial: 7})
	rotateKey(1, "orphaned.json")
	f.network.Reorganize()
	rotateKey(2, "replacement.json")
	f.network.Advance()
	return f.tryCommand("governance submit DIR/orphaned.json --wait included")
}

// Bug 786 remains before version 3.
func TestOrphanedRotationDoesNotOverrideItsReplacementInVersion2(t *testing.T) {
	err := newOperatorFixtureAt(t, types.Version2).submitOrphanedRotation()
	knownbugs.ExpectFailure(t, err == nil, "error=%v for the orphaned rotation after its finalized replacement, expected a refusal", err)
}

func TestOrphanedRotationDoesNotOverrideItsReplacement(t *testing.T) {
	err := newOperatorFixture(t).submitOrphanedRotation()
	if err == nil || !strings.Contains(err.Error(), "GOV-3") {
		t.Errorf("error=%v for the orphaned rotation after its finalized replacement, expected a refusal by GOV-3", err)
	}
}

// The head loses the operation that precedes the revocation. Meanwhile the operator already replaces the key.
func TestRevocationIsDraftedAgainAfterAReorg(t *testing.T) {
	f := newOperatorFixture(t)
	issuer, path := f.getGenesisIssuer(), f.writeRenewedCredential()
	expected := []types.Revocation{{Member: issuer.Member, Serial: f.readCredentials("node.credential")[0].Credential.Serial}}
	f.network.ApplyOperation(issuer.Member, types.RevokeCredential{Serial: 5})
	var inclusionCount atomic.Int32
	f.includeSubmittedOperations(func() {
		if inclusionCount.Add(1) > 1 {
			f.network.Advance()
			return
		}
		f.network.Reorganize()
		if err := errors.Join(os.Remove(path), issuer.Install(path, types.RoleNode, [32]byte{8})); err != nil {
			t.Error(err)
		}
	})
	f.requireNoError(f.tryCommand("credential revoke DIR/node.credential --member-key DIR/genesis.key --submit --timeout 70s"))
	chain := f.network.GetFinalizedChain()
	if revocations := chain[len(chain)-1].State.Core.Revocations; !slices.Equal(revocations, expected) {
		t.Errorf("finalized revocations=%v, expected %v", revocations, expected)
	}
}

// Bug 717. Serial 77 stands for a credential of version 0.2.0, whose renewal has the key serial.
func TestRandomSerialOfAnOlderNetworkNeedsItsFile(t *testing.T) {
	f := newOperatorFixtureAt(t, types.Version2)
	f.writeRenewedCredential()
	const line = "credential revoke 77 --skip-checksum --member-key DIR/genesis.key --output DIR/revoke.json"
	f.expectFailure(line, "give the key's credential file")
	f.requireNoError(f.tryCommand(line + " --token"))
}
