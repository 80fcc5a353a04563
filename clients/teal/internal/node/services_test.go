package node

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// scriptedSigner is a signer's connection, or a link's endpoint, that records the kinds of the frames it gets.
type scriptedSigner struct {
	member  uint64
	inbound chan []byte
	kinds   chan uint8
}

func newScriptedSigner(member, groupID uint64) *scriptedSigner {
	signer := &scriptedSigner{member, make(chan []byte, 8), make(chan uint8, 64)}
	signer.inbound <- wire.EncodeFrame(wire.KindAttach, &wire.Attach{GroupID: groupID})
	return signer
}

func (s *scriptedSigner) ReadFrame() (uint8, []byte, error) {
	frame, isOpen := <-s.inbound
	if !isOpen {
		return 0, nil, io.EOF
	}
	return frame[wire.FrameHeaderSize-1], frame[wire.FrameHeaderSize:], nil
}

func (s *scriptedSigner) SendFrame(frame []byte)       { s.kinds <- frame[wire.FrameHeaderSize-1] }
func (s *scriptedSigner) GetPeerEntry() wire.PeerEntry { return wire.PeerEntry{Member: s.member} }
func (s *scriptedSigner) SendGoodbye(*wire.Goodbye)    { s.kinds <- wire.KindGoodbye }
func (s *scriptedSigner) Ban(error)                    { s.kinds <- wire.KindGoodbye }
func (*scriptedSigner) ReplaceSilent()                 {}

func TestVoteIsRelayedWhileTheLedgerIsLocked(t *testing.T) {
	f, signer, link := newFixture(t, 1), newScriptedSigner(0, 0), newScriptedSigner(0, 0)
	f.becomeReady()
	f.builder.Extend(1, state.Candidates{}, nil)
	f.Chain.mutex.Lock()
	defer f.Chain.mutex.Unlock()
	f.Votes.OpenLink(&grid.Origin{Endpoint: link, Period: 1, SentPeriod: 1})
	signer.inbound <- wire.EncodeFrame(wire.KindRoute, new(wire.SignedRoute))
	signer.inbound <- wire.EncodeFrame(wire.KindVote,
		&wire.SubmittedVote{Vote: f.builder.SignPointVote(0, f.builder.SignVote(0, true).Vote.Data), IsCarrier: true})
	close(signer.inbound)
	go func() { _ = f.ServeSigner(signer) }()
	testchain.WaitUntil(t, "the link gets the vote", func() bool { return len(link.kinds) > 0 && <-link.kinds == wire.KindPointVote })
}

func TestSignerCannotAttachAsAnotherMembersGroup(t *testing.T) {
	signer := newScriptedSigner(1, 0)
	close(signer.inbound)
	err := newFixture(t, 1).ServeSigner(signer)
	if goodbye, found := errors.AsType[*wire.Goodbye](err); !found || goodbye.Reason != wire.ReasonBadCredential {
		t.Errorf("error=%v, expected a Goodbye with reason 3", err)
	}
}

func TestOrphanBufferTakesOnlySignedBlocksAndEachOnce(t *testing.T) {
	f := newFixture(t, 2)
	f.becomeReady()
	parent, child := f.builder.Extend(1, state.Candidates{}, nil), f.builder.Extend(1, state.Candidates{}, nil)
	for index, block := range []*types.SignedBlock{{Header: child.Header}, child, child} {
		err := f.Gossip.ValidateGossip(gossip.TopicBlock, ssz.Encode(block))
		if !gossip.IsIgnored(err) || len(f.Chain.orphans) != min(index, 1) {
			t.Fatalf("message=%d: error=%v and orphans=%d, expected it ignored and %d", index, err, len(f.Chain.orphans), min(index, 1))
		}
	}
	testchain.Check(t, f.Chain.ImportFetched(parent))
	if head := f.EvaluateSnapshot().GetHead(); head.Header != child.Header {
		t.Errorf("head slot=%d, expected the orphan's", head.Header.Position)
	}
}

func TestBundleErrorOmitsTheSecretsOfItsURL(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer server.Close()
	_, err := readBundle(t.Context(), strings.Replace(server.URL, "//", "//secret:secret@", 1)+"/bundle?token=secret", bundleTimeout)
	if err == nil || strings.Contains(err.Error(), "secret") || !strings.Contains(err.Error(), server.URL+"/bundle") {
		t.Errorf("error=%v, expected the URL without user information and query", err)
	}
}

func TestLateBlockOfAnEarlierSlotDoesNotReplaceTheKeptBlock(t *testing.T) {
	session := new(signerSession)
	signers := &signerService{sessions: []*signerSession{session}}
	for _, slot := range []uint64{1, 3, 2} {
		signers.keepBlock(session, &types.SignedBlock{Header: types.BlockHeader{Position: types.NewPlainPosition(slot)}})
	}
	if len(session.kept) != 1 || session.kept[0].Header.GetSlot() != 3 {
		t.Errorf("kept_count=%d, first slot=%d, expected only slot 3 (SERVE-6)", len(session.kept), session.kept[0].Header.Position)
	}
}

func TestFaultyBundleServerDoesNotStopASyncedNode(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/silent" {
			<-request.Context().Done()
		}
		_, _ = io.WriteString(writer, "<html>")
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if _, err := readBundle(ctx, server.URL+"/silent", 50*time.Millisecond); err == nil || !strings.Contains(err.Error(), "SYNC-BUNDLE-1") {
		t.Errorf("error=%v, expected the timeout of SYNC-BUNDLE-1", err)
	}
	f := newFixture(t, 1)
	f.importBlocks(t, 1, false)
	f.Options.CheckpointBundle = server.URL
	f.restartNode(t)
}
