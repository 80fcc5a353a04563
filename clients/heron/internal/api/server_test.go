package api

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/identity"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// testServer is the API of a core without peers. It implements the part of core.Environment that such a core uses.
type testServer struct {
	core.Environment
	*Server
	t       *testing.T
	network *fixture.Network
}

func (*testServer) GetPeerSources() (hasBootNode, hasBookEntry bool) { return false, false }

func (s *testServer) OnChainChange(previous, current *chain.View, imported *chain.Import) {
	s.HandleChainChange(previous, current, imported)
}

// newTestServer returns a syncing node that requires tokens.
func newTestServer(t *testing.T) *testServer {
	return newTestServerOf(t, fixture.NewNetwork(t, fixture.NewConfig(), 4))
}

func newTestServerOf(t *testing.T, network *fixture.Network) *testServer {
	s := &testServer{t: t, network: network}
	opened := s.network.OpenChain(t, vfs.NewMem(), chain.Options{})
	c := core.New(core.Options{Chain: opened, Environment: s, IsSyncAssumed: true})
	s.Server = New(Options{Core: c, Identity: &identity.Identity{Options: identity.Options{Chain: opened.Reader}},
		CertificatePath: "unused", TransfersPerSecond: maxBatchItems})
	return s
}

func (s *testServer) becomeReady() {
	s.Core.Sync.Tick()
	s.Core.Sync.NextTask()
	fixture.CheckError(s.t, s.checkReady())
}

// newRequest has a token of member 0 that is signed with the key of keyRole and expires in a minute.
func (s *testServer) newRequest(method, target, keyRole, body string) *http.Request {
	secret := make([]byte, 32)
	credential := wire.Credential{Role: wire.RoleToken, Subject: sha256.Sum256(secret), ExpiryTime: uint64(s.network.Clock.NowMs()/1000 + 60)}
	signed := &wire.SignedCredential{Credential: credential,
		Signature: fixture.Sign(s.network.GetKey(keyRole, 0), s.network.Rules.Domains.Credential, &credential)}
	request := httptest.NewRequestWithContext(s.t.Context(), method, target, strings.NewReader(body))
	request.Header.Set("Authorization", fmt.Sprintf("Bearer %x%x", ssz.Marshal(signed), secret))
	request.Header.Set("Content-Type", mediaJSON)
	return request
}

func (s *testServer) checkStatus(method, target, keyRole string, expectedStatus int) {
	s.t.Helper()
	recorder := httptest.NewRecorder()
	s.mux.ServeHTTP(recorder, s.newRequest(method, target, keyRole, ""))
	if recorder.Code != expectedStatus {
		s.t.Errorf("%s %s with key=%s: status=%d, expected %d", method, target, keyRole, recorder.Code, expectedStatus)
	}
}

// hookedWriter calls onWrite before each write and flush.
type hookedWriter struct {
	*httptest.ResponseRecorder
	onWrite func()
}

func (w hookedWriter) Flush() { w.onWrite() }

func (w hookedWriter) Write(data []byte) (int, error) {
	w.onWrite()
	return w.ResponseRecorder.Write(data)
}

func TestSyncingNodeJudgesNoToken(t *testing.T) {
	s := newTestServer(t)
	s.checkStatus("GET", "/puddlewick/v1/accounts/0", "member", 503)
	s.checkStatus("GET", "/eth/v1/node/syncing", "rotated", 503)
	s.checkStatus("GET", "/eth/v1/node/syncing", "member", 200)
	s.becomeReady()
	s.checkStatus("GET", "/puddlewick/v1/accounts/0", "member", 200)
	s.checkStatus("GET", "/puddlewick/v1/accounts/0", "rotated", 401)
}

func TestEventStreamEndsWithItsToken(t *testing.T) {
	s := newTestServer(t)
	s.becomeReady()
	request := s.newRequest("GET", "/eth/v1/events?topics=head", "member", "")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	recorder := httptest.NewRecorder()
	s.mux.ServeHTTP(hookedWriter{recorder, func() {
		s.network.Clock.Advance(2 * time.Minute)
		s.becomeReady()
		if recorder.Body.Len() > len(":\n") {
			cancel()
		}
	}}, request.WithContext(ctx))
	if recorder.Code != http.StatusOK || ctx.Err() != nil {
		t.Fatalf("status=%d with body=%q, expected a stream that ends before its second keep-alive", recorder.Code, recorder.Body)
	}
}

func TestUploadWithoutATokenDoesNotProtectItsConnection(t *testing.T) {
	s := newTestServer(t)
	for _, target := range []string{"/puddlewick/v1/config", healthPath} {
		s.connections = newConnectionTable(2)
		uploader, handshaking := &fakeConnection{port: 1}, &fakeConnection{port: 2}
		s.connections.updateState(uploader, http.StateNew)
		s.connections.updateState(uploader, http.StateActive)
		request, recorder := httptest.NewRequestWithContext(t.Context(), "GET", target, strings.NewReader("body")), httptest.NewRecorder()
		request.RemoteAddr = uploader.RemoteAddr().String()
		s.mux.ServeHTTP(recorder, request)
		s.connections.updateState(handshaking, http.StateNew)
		s.connections.updateState(&fakeConnection{port: 3}, http.StateNew)
		if !uploader.isClosed || recorder.Header().Get("Connection") != "close" {
			t.Errorf("%s: is_closed=%t with headers=%v, expected true with Connection: close", target, uploader.isClosed, recorder.Header())
		}
	}
}

// A pause follows the request's first test of readiness, as a wait for a blocked write would.
func TestHeadQueryTestsReadinessAfterItsWait(t *testing.T) {
	s := newTestServer(t)
	s.becomeReady()
	readCount, pauseIndex := 0, -1
	s.Core.Chain.Clock = fixture.HookedClock{Clock: s.network.Clock, BeforeRead: func() {
		if readCount == pauseIndex {
			s.network.Clock.Advance(s.Core.Config.Slots(10))
		}
		readCount++
	}}
	fixture.CheckError(t, s.checkReady())
	pauseIndex = 2 * readCount
	r := newMemberRequest(t, &s.budgets, 0, nil)
	r.SetPathValue("id", "head")
	if _, err := s.resolveBlock(r, false); rule.GetCode(err) != rule.CodeSyncing {
		t.Fatalf("error=%v, expected syncing", err)
	}
}

func TestReorgWhileSyncingIsReportedBeforeTheNextHead(t *testing.T) {
	s := newTestServer(t)
	s.becomeReady()
	queue, err := s.events.addSubscriber("", []string{"chain_reorg"})
	fixture.CheckError(t, err)
	orphan := s.network.ExtendChain(s.network.Genesis, 1, false, s.network.MakeTransfers(1, nil, 1, 5)...)[0]
	fixture.ImportBlocks(t, s.Core.Chain, orphan)
	branch := s.network.ExtendChain(s.network.Genesis, 9, false) // The clock's step ends readiness.
	fixture.ImportBlocks(t, s.Core.Chain, branch[:7]...)
	s.becomeReady()
	fixture.ImportBlocks(t, s.Core.Chain, branch[7:]...)
	if count := len(queue); count != 1 || !strings.Contains(string(*<-queue), orphan.Root.String()) {
		t.Fatalf("chain_reorg count=%d, expected one that names the orphan", count)
	}
}

func TestCheckpointSyncPastAnUnfinalizedHeadEndsHeadStreams(t *testing.T) {
	s := newTestServer(t)
	s.becomeReady()
	oldHead := s.network.ExtendChain(s.network.Genesis, 1, true)[0]
	fixture.ImportBlocks(t, s.Core.Chain, oldHead)
	queues := map[string]chan *[]byte{}
	for _, topic := range eventTopics {
		queue, err := s.events.addSubscriber("", []string{topic})
		fixture.CheckError(t, err)
		queues[topic] = queue
	}
	blocks := append([]*fixture.Node{oldHead}, s.network.ExtendChain(oldHead, 18, true)...)
	peer := s.network.OpenChain(t, vfs.NewMem(), chain.Options{})
	fixture.ImportBlocks(t, peer, blocks[:18]...)
	fixture.CheckError(t, s.Core.Chain.AdoptAnchor(peer.GetView().Record, blocks[15].Block, blocks[15].State))
	fixture.ImportBlocks(t, s.Core.Chain, blocks[16:18]...)
	s.becomeReady()
	fixture.ImportBlocks(t, s.Core.Chain, blocks[18])
	for topic, queue := range queues {
		_, isOpen := s.events.subscribers[queue]
		if isHeadTopic := topic == "head" || topic == "head_v2" || topic == "chain_reorg"; isOpen == isHeadTopic || isHeadTopic && len(queue) > 0 {
			t.Errorf("topic=%s: is_open=%t with %d events, expected only head, head_v2 and chain_reorg to end, without an event", topic, isOpen, len(queue))
		}
	}
}

func TestEdgeCasesOfRequests(t *testing.T) {
	s := newTestServer(t)
	s.becomeReady()
	s.checkStatus("HEAD", "/eth/v1/events?topics=head", "member", 405)
	s.checkStatus("GET", "/unknown?%zz", "member", 400)
	s.checkStatus("GET", "/puddlewick/v1/headers?count=&count=0", "member", 400)
}

func TestHeadersAcrossAGapAreUnavailable(t *testing.T) {
	s := newTestServer(t)
	blocks, peer := s.network.ExtendChain(s.network.Genesis, 18, true), s.network.OpenChain(t, vfs.NewMem(), chain.Options{})
	fixture.ImportBlocks(t, peer, blocks...)
	fixture.ImportBlocks(t, s.Core.Chain, blocks[:5]...)
	fixture.CheckError(t, s.Core.Chain.AdoptAnchor(peer.GetView().Record, blocks[15].Block, blocks[15].State))
	s.becomeReady()
	s.checkStatus("GET", "/puddlewick/v1/headers?from_slot=1&count=3", "member", 200)
	s.checkStatus("GET", "/puddlewick/v1/headers?from_slot=1&count=4", "member", 410)
}

func TestUnknownFieldsAreNotBuilt(t *testing.T) {
	text := []byte(`{"unknown":[` + strings.Repeat(`{"a":{}},`, 10_000) + `1]}`)
	if count := testing.AllocsPerRun(10, func() { _, _ = parseTransfer(text) }); count > 1000 {
		t.Fatalf("allocation count=%.0f for 10000 unknown objects, expected at most 1000", count)
	}
}

func TestMalformedItemsCountTowardTheBudgetUntilTheResponseEnds(t *testing.T) {
	s := newTestServer(t)
	s.becomeReady()
	for _, target := range []string{"/puddlewick/v1/transfers", "/puddlewick/v1/transfers/status"} {
		var usedBytes int64
		writer := hookedWriter{httptest.NewRecorder(), func() { usedBytes = s.budgets.bodies[0].usedBytes.Load() }}
		s.mux.ServeHTTP(writer, s.newRequest("POST", target, "member", "["+strings.Repeat("1,", maxBatchItems-1)+"1]"))
		if remainingBytes := s.budgets.bodies[0].usedBytes.Load(); usedBytes < 300*maxBatchItems || remainingBytes != 0 {
			t.Errorf("%s: %d bytes during the response and %d after it, expected at least %d and 0", target, usedBytes, remainingBytes, 300*maxBatchItems)
		}
	}
}

func TestTLSKeyMustBePrivate(t *testing.T) {
	s, path := newTestServer(t), filepath.Join(t.TempDir(), "key")
	s.Logger, s.ListenAddress, s.CertificatePath, s.KeyPath = slog.New(slog.DiscardHandler), "127.0.0.1:0", path, path
	fixture.CheckError(t, os.WriteFile(path, nil, 0o600))
	for _, mode := range []os.FileMode{0o600, 0o640, 0o602} {
		fixture.CheckError(t, os.Chmod(path, mode))
		if err := s.Start(t.Context(), nil); strings.Contains(fmt.Sprint(err), "chmod 600") != (mode != 0o600) {
			t.Errorf("mode=%#o: error=%v, expected one about the permissions unless they are 0600", mode, err)
		}
	}
}

// API-AUTH-3: each of four members has a quarter of the stake.
func TestNodeThatMissedItsMembersRemovalJudgesTokens(t *testing.T) {
	s := newTestServerOf(t, fixture.NewNetworkOf(t, fixture.NewConfig(), fixture.Shape{MemberCount: 4, GroupCount: 4, AccountCount: 1, Version: 1}))
	for member, expectedStatus := range []int{503, 200} {
		s.Core.Sync.RecordUnknownMemberRefusal(uint64(member + 1))
		s.checkStatus("GET", "/puddlewick/v1/accounts/0", "member", expectedStatus)
	}
	s.checkStatus("GET", "/puddlewick/v1/accounts/0", "rotated", 401)
	for member, expectedStatus := range []int{200, 503} {
		s.Core.Sync.RecordStatus(syncer.Peer{Key: types.EdKey{byte(member)}, Member: uint64(member)}, s.Core.BuildStatus())
		s.checkStatus("GET", "/puddlewick/v1/accounts/0", "member", expectedStatus)
	}
}
