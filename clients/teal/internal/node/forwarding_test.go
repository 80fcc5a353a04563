package node

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

type routeRecorder struct {
	idlePorts
	ids []wire.PeerID
}

func (r *routeRecorder) AddRouteNodes(member uint64, nodes []wire.RouteNode) {
	for _, node := range nodes {
		r.ids = append(r.ids, wire.PeerID{Member: member, Key: node.PublicKey})
	}
}

func TestOtherNodesOfAnAcceptedRouteReachTheLinkManager(t *testing.T) {
	for _, isGossip := range []bool{false, true} {
		f, recorder := newFixture(t, 1), new(routeRecorder)
		f.Links = recorder
		f.becomeReady()
		signed := f.builder.SignRoute(wire.RouteNode{PublicKey: f.Key}, wire.RouteNode{PublicKey: types.EdKey{1}})
		f.Chain.withLock(func() {
			f.forwarding.keepRoute(&wire.SignedRoute{Route: signed.Route})
			if isGossip {
				testchain.Check(t, f.Gossip.validateReceived(signed))
			} else {
				f.forwarding.keepRoute(signed)
			}
		})
		expected := []wire.PeerID{{Member: f.builder.State.Core.Groups[signed.Route.GroupID].Member, Key: types.EdKey{1}}}
		if !slices.Equal(recorder.ids, expected) {
			t.Errorf("is_gossip=%t: nodes=%v, expected %v", isGossip, recorder.ids, expected)
		}
	}
}

// planRecorder counts how often each sender's transfers are sent on one connection, as forward.Forwarder sends them.
type planRecorder struct {
	idlePorts
	sent       sentPlan
	sentCounts map[types.SenderNonce]int
}

func (r *planRecorder) Send(nodes []wire.RouteNode, plan *pool.Plan) {
	if len(nodes) == 0 {
		return
	}
	if plan != r.sent.plan {
		r.sent = sentPlan{plan: plan}
	}
	transfers := slices.Concat(plan.Batches[r.sent.batchCount:]...)
	for index := range transfers.Len() {
		r.sentCounts[transfers.Get(index).GetSenderNonce()]++
	}
	r.sent.batchCount = len(plan.Batches)
}

// SEGMENT-FORWARD-1.3, for a sender whose queue the orphaned segment emptied, and for one whose queue it shortened.
func TestOrphanedTransferIsForwardedAgainInTheSameSlot(t *testing.T) {
	for _, senders := range [][]uint64{{1}, {1, 1}} {
		synctest.Test(t, func(t *testing.T) {
			f, recorder := newStreamingFixture(t, 100), &planRecorder{sentCounts: map[types.SenderNonce]int{}}
			f.Forwarder = recorder
			route := f.builder.SignRoute(wire.RouteNode{PublicKey: types.EdKey{1}})
			f.Chain.withLock(func() { f.forwarding.keepRoute(route) })
			f.Chain.addCertificate(&f.builder.CertifyBlock()[0])
			transfers, competing := f.builder.SignSequence(rand.New(rand.NewPCG(1, 2)), senders...), f.builder.Fork()
			expectSentCount := func(description string, expected int) {
				t.Helper()
				time.Sleep(f.getSegmentInterval())
				f.Chain.withLock(func() {
					if count := recorder.sentCounts[transfers.Get(0).GetSenderNonce()]; count != expected {
						t.Errorf("senders=%d, %s: sent_count=%d, expected %d", senders, description, count, expected)
					}
				})
			}
			f.submitTransfers(t, senders...)
			testchain.Check(t, f.Chain.ImportFetched(f.builder.ExtendSlot(transfers[:types.TransferSize])))
			expectSentCount("before the reorg", 1)
			viewChange := competing.ExtendAt(types.NewSegmentPosition(1, 1, 1), state.Candidates{Certificates: competing.CertifyBlock()}, nil)
			testchain.Check(t, f.Chain.ImportFetched(viewChange))
			expectSentCount("after the reorg", 2)
		})
	}
}

// SEGMENT-FORWARD-1.3 without a reorg. With segmentCount=2 the view change itself is never the published head.
func TestQueuesAreForwardedAgainOnceForEachViewChange(t *testing.T) {
	for _, segmentCount := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			f, recorder := newStreamingFixture(t, 100), &planRecorder{sentCounts: map[types.SenderNonce]int{}}
			f.Forwarder = recorder
			route := f.builder.SignRoute(wire.RouteNode{PublicKey: types.EdKey{1}})
			f.Chain.withLock(func() { f.forwarding.keepRoute(route) })
			f.Chain.addCertificate(&f.builder.CertifyBlock()[0])
			expectSentCounts := func(description string, expected int) {
				t.Helper()
				delay := streamingBatchInterval
				if header := &f.builder.Block.Header; header.Proposer != route.Route.GroupID { // SEGMENT-FORWARD-1.4
					if header.Position.GetView() == 1 {
						t.Fatalf("group_id=%d of the route is not the proposer=%d of view 1", route.Route.GroupID, header.Proposer)
					}
					delay = f.getSegmentInterval() / 2
				}
				time.Sleep(delay)
				synctest.Wait()
				f.Chain.withLock(func() {
					for nonce := range uint64(2) {
						if count := recorder.sentCounts[types.SenderNonce{Sender: 1, Nonce: nonce}]; count != expected {
							t.Errorf("segment_count=%d, nonce=%d, %s: sent_count=%d, expected %d", segmentCount, nonce, description, count, expected)
						}
					}
				})
			}
			f.submitTransfers(t, 1, 1)
			expectSentCounts("in view 0", 1)
			for view := uint64(1); view <= 2; view++ {
				segments := []*types.SignedBlock{
					f.builder.ExtendAt(types.NewSegmentPosition(1, view, 1), state.Candidates{Certificates: f.builder.CertifyBlock()}, nil),
				}
				for len(segments) < segmentCount {
					segments = append(segments, f.builder.ExtendSlot(nil))
				}
				f.Chain.withLockAndPublish(func() {
					for _, segment := range segments {
						testchain.Check(t, f.Chain.importBlock(segment))
					}
				})
				expectSentCounts("after a view change", int(view)+1)
				testchain.Check(t, f.Chain.ImportFetched(f.builder.ExtendSlot(nil)))
				expectSentCounts("after another segment of that view", int(view)+1)
			}
		})
	}
}

type configuredPeerPorts struct{ servingPorts }

func (configuredPeerPorts) HasBootNodes() bool { return true }

func TestNewlyReadyNodeBuildsOnlyWithLinksToAQuorumOrAfterATimeout(t *testing.T) {
	const linkDelay = 100 * time.Millisecond
	for _, isInitial := range []bool{false, true} {
		for _, hasLinks := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				f, start := newStreamingFixture(t, 100), time.Now()
				f.Chain.addCertificate(&f.builder.CertifyBlock()[0])
				f.submitTransfers(t, 1)
				f.Host = configuredPeerPorts{servingPorts{server: newStreamingFixture(t, 100)}}
				expected := f.getSegmentDuration(linkSetupTimeout)
				if hasLinks {
					expected = linkDelay
					time.AfterFunc(linkDelay-time.Millisecond, func() {
						for member := range uint64(testchain.MemberCount) {
							f.openLink(member, byte(member))
						}
					})
				}
				var block *types.SignedBlock
				header := &f.builder.Block.Header
				if isInitial {
					block = f.proposals.buildBlock(f.snapshot.Load().HeadSchedule.GetProposer(f.Network.GenesisRoot, 2).GroupID, 2)
				} else {
					request := &wire.SegmentRequest{Position: header.Position.GetSuccessor(), ParentRoot: header.ComputeRoot(), TimeoutMs: 1000}
					block, _ = f.segments.serveRequest(t.Context(), &signerSession{node: f.Node, origin: &grid.Origin{GroupID: header.Proposer}}, request)
				}
				if duration := time.Since(start); block == nil || duration != expected {
					t.Errorf("is_initial=%t, has_links=%t: has_block=%t after %s, expected a block after %s", isInitial, hasLinks, block != nil, duration, expected)
				}
			})
		}
	}
}
