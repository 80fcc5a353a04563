package p2p

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/addressbook"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/faults"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/identity"
	"puddlewick.example/puddlewick/clients/heron/internal/metrics"
	"puddlewick.example/puddlewick/clients/heron/internal/socket"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// loopbackNode is a core with a real peer port and no loops.
type loopbackNode struct {
	isolatedEnvironment
	*Network
}

func (*loopbackNode) GetPeerSources() (hasBootNode, hasBookEntry bool) { return false, false }

// noCleanupTB leaves an in-memory store open, since a session's goroutines may outlive the test.
type noCleanupTB struct{ testing.TB }

func (noCleanupTB) Cleanup(func()) {}

// newLoopbackNode returns a node whose credential names member and is signed with the key of keyRole.
func newLoopbackNode(t *testing.T, keys *fixture.Network, member uint64, keyRole string, blocks []*fixture.Node) *loopbackNode {
	n, opened := new(loopbackNode), keys.OpenChain(noCleanupTB{t}, vfs.NewMem(), chain.Options{})
	fixture.ImportBlocks(t, opened, blocks...)
	credential := wire.Credential{Member: member, Role: wire.RoleNode, Subject: keys.GetPublicKey("node", member), ExpiryTime: math.MaxUint64}
	signed := &wire.SignedCredential{Credential: credential, Signature: fixture.Sign(keys.GetKey(keyRole, member), keys.Rules.Domains.Credential, &credential)}
	path := filepath.Join(t.TempDir(), "credential")
	fixture.CheckError(t, os.WriteFile(path, fmt.Appendf(nil, "%x\n", ssz.Marshal(signed)), 0o600))
	own, err := identity.New(identity.Options{Chain: opened.Reader, PrivateKey: keys.GetKey("node", member), CredentialPath: path, AdvertiseHost: "127.0.0.1"})
	fixture.CheckError(t, err)
	n.Network, err = New(Options{
		Core: core.New(core.Options{Chain: opened, Environment: n, IsSyncAssumed: true}), Identity: own, Book: addressbook.New(own.PublicKey, member, nil),
		Logger: slog.New(slog.DiscardHandler), Faults: new(faults.Injector), Metrics: metrics.New(), ListenAddress: "127.0.0.1:0", MaxPeers: 8,
		ServeRate: 1 << 30,
	})
	fixture.CheckError(t, err)
	t.Cleanup(func() { _ = n.host.Close() })
	fixture.CheckError(t, n.Listen(t.Context()))
	return n
}

// NET-SESSION-5: the peer dials a node whose head state cannot verify its credential.
func TestProbeKeepsOnlyAPeerWithLaterFinality(t *testing.T) {
	for _, testCase := range []struct {
		name, keyRole        string
		member               uint64
		isReady, isCertified bool
	}{
		{"admitted_member_while_syncing", "member", fixture.MemberCount, false, true},
		{"rotated_key_in_a_stall", "rotated", 1, true, true},
		{"no_later_record", "rotated", 1, true, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			keys := fixture.NewNetwork(t, fixture.NewConfig(), 1)
			blocks := keys.ExtendChain(keys.Genesis, 6, testCase.isCertified)
			n, peer := newLoopbackNode(t, keys, 0, "member", nil), newLoopbackNode(t, keys, testCase.member, testCase.keyRole, blocks)
			n.probes.statusTimeout = probeTimeout // The test must not depend on the machine's load.
			if testCase.isReady {
				n.Core.Sync.NextTask()
			}
			if n.Core.IsReady() != testCase.isReady {
				t.Fatalf("expected is_ready=%t before the dial", testCase.isReady)
			}
			outbound, err := peer.dialer.connectPeer(t.Context(), new(n.Identity.BuildHello().ToEntry(n.Identity.PublicKey)))
			if outbound == nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithTimeout(outbound.ctx, time.Minute)
			defer cancel()
			for ctx.Err() == nil && len(n.Core.Sync.ListPeers(func(*wire.Status) bool { return true })) == 0 {
				time.Sleep(time.Millisecond)
			}
			if isKept := ctx.Err() == nil; isKept != testCase.isCertified || n.Core.IsReady() == isKept || len(n.ListPeers()) > 0 {
				t.Fatalf("is_kept=%t with state=%s, expected is_kept=%t, %s only if kept, and no authenticated peer",
					isKept, n.Core.Sync.RefreshState(), testCase.isCertified, syncer.Syncing)
			}
			if testCase.isCertified {
				n.checkSessions()
				task, _ := n.Core.Sync.NextTask()
				n.Core.Fetcher.RunTask(ctx, task)
				if head := n.Core.Chain.GetView().Head; head.Root != blocks[5].Root {
					t.Fatalf("head slot=%d, expected 6", head.Header.Position)
				}
			}
		})
	}
}

func TestProbeLimits(t *testing.T) {
	table := newProbeTable()
	getTestSource := func(host byte) socket.Source { return socket.GetSource(net.IPv4(192, 0, 2, host)) }
	checkStart := func(key, host byte, now time.Duration, expected bool) {
		t.Helper()
		if actual := table.startProbe(types.EdKey{key}, getTestSource(host), now, time.Second); actual != expected {
			t.Fatalf("key=%d, host=%d, now=%s: is_started=%t, expected %t", key, host, now, actual, expected)
		}
	}
	checkStart(1, 1, 0, true)
	checkStart(2, 1, 0, false)
	checkStart(2, 2, 0, true)
	checkStart(3, 3, 0, false)
	table.endProbe(getTestSource(1))
	checkStart(1, 1, 0, false)
	kept := new(session)
	for table.keepPeer(kept) {
	}
	checkStart(1, 1, time.Second, false)
	table.releasePeer(kept)
	checkStart(1, 1, time.Second, true)
}
