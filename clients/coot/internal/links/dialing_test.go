package links

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/addressbook"
	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const dialledMember, correctReporter, faultyReporter = 1, 2, 3

type readyHandler struct{ Handler }

func (readyHandler) IsReady() bool { return true }

// newManager returns that of a ready node of member 0.
func newManager(t *testing.T, network *testchain.Network) *Manager {
	identity, err := wire.NewIdentity(wire.IdentityOptions{
		Chain: network.OpenChain(new(memstore.Store), chain.Options{}), Clock: network.Clock, Logger: slog.New(slog.DiscardHandler),
		PrivateKey: ed25519.PrivateKey(testchain.GetKey(1)), DirectAddress: "127.0.0.1:0", IsBlocked: func(types.EdKey) bool { return false },
		ReadCredentials: func() ([]types.SignedCredential, error) { return make([]types.SignedCredential, 1), nil },
	})
	if err != nil {
		t.Fatal(err)
	}
	endpoint, err := direct.NewEndpoint(identity)
	if err != nil {
		t.Fatal(err)
	}
	return New(identity, endpoint, addressbook.New(identity.GetPublicKey(), 0), readyHandler{}, limits.NewSignal())
}

// startListener returns an address that counts and closes each connection.
func startListener(t *testing.T) (address []byte, dialCount *atomic.Int64) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	dialCount = new(atomic.Int64)
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			dialCount.Add(1)
			_ = accepted.Close()
		}
	}()
	return []byte(listener.Addr().String()), dialCount
}

// runDials runs one step, and waits until its dials have ended.
func runDials(t *testing.T, m *Manager) {
	isDialing := func() bool {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return len(m.dialing) > 0
	}
	for m.Step(t.Context()); isDialing(); {
		<-m.signal
	}
}

// makeEntries returns entries in the hash order of GRID-LINK-1.
func makeEntries(m *Manager, entryCount int, address []byte) (entries []types.PeerEntry) {
	for index := range entryCount {
		entries = append(entries, types.PeerEntry{PublicKey: types.EdKey{byte(index)}, Member: dialledMember, PeerAddress: address, DirectAddress: address})
	}
	computeRank := func(entry types.PeerEntry) []byte {
		ownKey := m.identity.GetPublicKey()
		return new(sha256.Sum256(slices.Concat(ownKey[:], entry.PublicKey[:])))[:]
	}
	slices.SortFunc(entries, func(left, right types.PeerEntry) int { return bytes.Compare(computeRank(left), computeRank(right)) })
	return entries
}

func TestFalseEntriesCostOneRoundOfDials(t *testing.T) {
	for name, report := range map[string]func(book *addressbook.Book, falseKeys, falseAddress, correct []types.PeerEntry){
		"false keys": func(book *addressbook.Book, falseKeys, _, correct []types.PeerEntry) {
			book.AddReported(faultyReporter, slices.Concat(correct, falseKeys))
			book.AddReported(correctReporter, correct)
		},
		"earlier false address": func(book *addressbook.Book, _, falseAddress, correct []types.PeerEntry) {
			book.AddReported(faultyReporter, falseAddress)
			book.AddReported(correctReporter, correct)
		},
		"later false address": func(book *addressbook.Book, _, falseAddress, correct []types.PeerEntry) {
			book.AddReported(correctReporter, correct)
			book.AddReported(faultyReporter, falseAddress)
		},
	} {
		t.Run(name, func(t *testing.T) {
			const falseKeyCount = 200
			m := newManager(t, testchain.New(t, 1, 1))
			falseAddress, _ := startListener(t)
			correctAddress, dialCount := startListener(t)
			falseEntries := makeEntries(m, falseKeyCount+1, falseAddress)
			report(m.book, falseEntries[:falseKeyCount], falseEntries[falseKeyCount:], makeEntries(m, falseKeyCount+1, correctAddress)[falseKeyCount:])
			roundCount := 0
			for ; dialCount.Load() == 0 && roundCount < falseKeyCount; roundCount++ {
				runDials(t, m)
			}
			if roundCount > 2 {
				t.Errorf("GRID-LINK-1: the correct address has dial_count=%d after %d rounds, expected a dial within 2", dialCount.Load(), roundCount)
			}
		})
	}
}

func TestRouteNodesAreDialledOnlyWithoutAnInboundForeignLink(t *testing.T) {
	const routeSlot = 2
	network := testchain.New(t, 1, 1)
	m := newManager(t, network)
	address, dialCount := startListener(t)
	expectDials := func(clockSlot, expected int64) {
		t.Helper()
		network.Clock.Set(network.GetSlotStart(clockSlot))
		runDials(t, m)
		if actual := dialCount.Swap(0); actual != expected {
			t.Fatalf("GRID-LINK-1: clock_slot=%d dial_count=%d, expected %d", clockSlot, actual, expected)
		}
	}
	inbound := &link{entry: types.PeerEntry{Member: correctReporter}, connections: make([]connection, 1)}
	m.links[types.EdKey{9}] = inbound
	m.NoteRoute(dialledMember, &types.Route{Slot: routeSlot, Nodes: []types.RouteNode{{PublicKey: types.EdKey{1}, DirectAddress: address}}})
	expectDials(0, 0)
	inbound.connections[0].isDialled = true
	expectDials(0, 1)
	expectDials(0, 0) // The failed dial has started a backoff.
	expectDials(routeSlot+routeSelectionSlots, 1)
	expectDials(routeSlot+2*routeSelectionSlots, 0)
}
