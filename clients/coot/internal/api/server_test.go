package api

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// peerlessNode is the Network and the Host of a syncer that depends on no peer.
type peerlessNode struct {
	syncer.Network
	syncer.Host
}

func (peerlessNode) IsConfigured() bool                    { return false }
func (peerlessNode) ListStatuses() []wire.PeerStatus       { return nil }
func (peerlessNode) ListSilentStatuses() []wire.PeerStatus { return nil }
func (peerlessNode) IsBacked() bool                        { return false }
func (peerlessNode) HandleStateChange()                    {}

// newTestServer returns the server of a node that is syncing until its first Syncer.Step.
func newTestServer(t *testing.T, network *testchain.Network) *Server {
	blockChain, logger := network.OpenChain(new(memstore.Store), chain.Options{}), slog.New(slog.DiscardHandler)
	identity, err := wire.NewIdentity(wire.IdentityOptions{
		Chain: blockChain, Clock: network.Clock, PrivateKey: ed25519.PrivateKey(testchain.GetKey(1)),
		ReadCredentials: func() ([]types.SignedCredential, error) { return make([]types.SignedCredential, 1), nil },
	})
	if err != nil {
		t.Fatal(err)
	}
	return NewServer(Options{
		Identity: identity, Chain: blockChain, Pool: pool.New(blockChain, network.Clock, new(memstore.HeldLog), 0), Logger: logger, NoteAcceptance: func() {},
		IsRefusedAsRemoved: func() bool { return false }, YieldToImports: func() {}, IsStopping: func() bool { return false },
		Syncer: syncer.New(syncer.Options{Chain: blockChain, Clock: network.Clock, Network: peerlessNode{}, Host: peerlessNode{}, Logger: logger}),
	})
}

func expectStatus(t *testing.T, server *Server, request *http.Request, expected int) http.Header {
	t.Helper()
	recorder := httptest.NewRecorder()
	request.Host = "localhost"
	server.NewHTTPServer().Handler.ServeHTTP(recorder, request)
	if recorder.Code != expected {
		t.Errorf("path=%s status=%d body=%.100s, expected %d", request.URL.Path, recorder.Code, recorder.Body, expected)
	}
	return recorder.Header()
}

func TestSyncingNodeJudgesNoToken(t *testing.T) {
	const memberKeyNumber, otherKeyNumber = 1 << 32, 7
	const accountPath, versionPath = "/puddlewick/v1/accounts/0", "/eth/v1/node/version"
	network := testchain.New(t, 1, 1)
	server := newTestServer(t, network)
	server.RequiresToken = true
	newRequest := func(path string, keyNumber uint64) *http.Request {
		var secret [32]byte
		signed := network.SignCredential(types.Credential{Role: types.RoleToken, Subject: sha256.Sum256(secret[:])}, keyNumber)
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil)
		request.Header.Set("Authorization", fmt.Sprintf("Bearer %x%x", types.Encode(&signed), secret))
		return request
	}
	expectStatus(t, server, newRequest(accountPath, memberKeyNumber), http.StatusServiceUnavailable)
	expectStatus(t, server, newRequest(versionPath, otherKeyNumber), http.StatusServiceUnavailable)
	expectStatus(t, server, newRequest(versionPath, memberKeyNumber), http.StatusOK)
	isRefused := true
	server.IsRefusedAsRemoved = func() bool { return isRefused }
	expectStatus(t, server, newRequest(accountPath, memberKeyNumber), http.StatusOK)
	expectStatus(t, server, newRequest(accountPath, otherKeyNumber), http.StatusUnauthorized)
	isRefused = false
	server.Syncer.Step(t.Context())
	expectStatus(t, server, newRequest(accountPath, memberKeyNumber), http.StatusOK)
	if header := expectStatus(t, server, newRequest(accountPath, otherKeyNumber), http.StatusUnauthorized); header.Get("Connection") != "close" {
		t.Errorf("API-LIMIT-2: Connection=%q, expected close", header.Get("Connection"))
	}
}

func TestReadinessIsCheckedAfterAWait(t *testing.T) {
	network := testchain.New(t, 1, 1)
	server := newTestServer(t, network)
	server.Syncer.Step(t.Context())
	for clockSlot, expected := range []int{http.StatusOK, http.StatusServiceUnavailable} {
		server.ListAbsentGroups = func() []types.SetEntry {
			network.Clock.Set(network.GetSlotStart(10 * int64(clockSlot)))
			return nil
		}
		expectStatus(t, server, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/puddlewick/v1/participation", nil), expected)
	}
}

func TestJSONSubmissionWaitsForAWorker(t *testing.T) {
	server := newTestServer(t, testchain.New(t, 1, 1))
	server.Syncer.Step(t.Context())
	for range maxWorkers {
		server.limits.workerSlots <- struct{}{}
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	// Parsing this body would give 400.
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/puddlewick/v1/transfers", strings.NewReader("[{},"))
	request.Header.Set("Content-Type", mediaJSON)
	expectStatus(t, server, request, http.StatusTooManyRequests)
}

func TestMalformedRequestsPrecedeOtherErrors(t *testing.T) {
	server := newTestServer(t, testchain.New(t, 1, 1))
	expectStatus(t, server, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/unknown?%zz", nil), http.StatusBadRequest)
	for ending, expected := range map[string]int{"{": http.StatusBadRequest, "{},{": http.StatusRequestEntityTooLarge} {
		body := "[" + strings.Repeat("{},", maxBatchItems) + ending
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/puddlewick/v1/transfers/status", strings.NewReader(body))
		request.Header.Set("Content-Type", mediaJSON)
		expectStatus(t, server, request, expected)
	}
}

func TestConnectionLimitFitsALowDescriptorLimit(t *testing.T) {
	var original syscall.Rlimit
	getErr := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original)
	setErr := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1024, Max: original.Max})
	connectionLimit := newRequestLimits(new(Options)).connections.GetUsage("", 1).LimitBytes
	if err := errors.Join(getErr, setErr, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)); err != nil || connectionLimit > 256 {
		t.Fatalf("NET-TRANSPORT-1: connection_limit=%d error=%v, expected at most 256 of 1024 descriptors", connectionLimit, err)
	}
}

func TestStalledUploadsBlockOnlyTheirSource(t *testing.T) {
	server := newTestServer(t, testchain.New(t, 1, 1))
	newUpload := func(address string) *http.Request {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/puddlewick/v1/transfers/status", strings.NewReader("[]"))
		request.Header.Set("Content-Type", mediaJSON)
		request.RemoteAddr = address
		return request
	}
	stalled := &call{Server: server, Request: newUpload("127.0.0.2:1")}
	for range 1024 {
		server.limits.bodies.TryAcquire(stalled.getBudgetKey(), 1<<20)
	}
	expectStatus(t, server, newUpload("127.0.0.2:2"), http.StatusTooManyRequests)
	expectStatus(t, server, newUpload("127.0.0.1:2"), http.StatusBadRequest)
}

func TestRunningRequestsBlockOnlyTheirSource(t *testing.T) {
	server := newTestServer(t, testchain.New(t, 1, 1))
	newRequest := func(address string) *http.Request {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/eth/v1/node/version", nil)
		request.RemoteAddr = address
		return request
	}
	// Each request starts the next, until one is refused.
	var runNested func(*call) error
	runNested = func(c *call) error {
		if c.runCounted(server.limits.requests, runNested) != nil {
			expectStatus(t, server, newRequest("127.0.0.2:2"), http.StatusTooManyRequests)
			expectStatus(t, server, newRequest("127.0.0.1:2"), http.StatusOK)
		}
		return nil
	}
	_ = runNested(&call{Server: server, Request: newRequest("127.0.0.2:1")})
}

func TestBlockThatIsPrunedDuringItsLookupIsNotLabelledUnfinalized(t *testing.T) {
	network := testchain.New(t, 1, 1)
	server := newTestServer(t, network)
	server.Syncer.Step(t.Context())
	server.Chain = network.OpenChain(new(memstore.Store), chain.Options{RetainEpochs: 1})
	tip := network.ExtendCertified(network.Genesis)
	network.ImportBlocks(server.Chain, tip)
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
	request.SetPathValue("id", tip.Root.String())
	found, err := (&call{Server: server, Request: request}).resolveID(false, func(root types.Root) *chain.Entry {
		entry := server.Chain.Tree.GetEntry(root)
		for server.Chain.Tree.GetEntry(root) != nil {
			tip = network.ExtendCertified(tip)
			network.ImportBlocks(server.Chain, tip)
		}
		return entry
	})
	if err == nil && !found.isFinalized {
		t.Fatalf("API-ID-1: is_canonical=%t is_finalized=false, expected a finalized block or an error", found.isCanonical)
	}
}
