package node

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// VoteService runs the vote pool: it passes it events under its own lock and performs its actions.
// Whatever needs the ChainService continues on another goroutine. It implements links.Handler.
type VoteService struct {
	node *Node

	mutex    sync.Mutex // Guards the fields below.
	pool     *grid.Pool
	slot     int64
	timer    *time.Timer
	deadline time.Time
}

func newVoteService(n *Node) *VoteService {
	v := &VoteService{node: n, slot: n.GetClockSlot()}
	v.pool = grid.NewPool(grid.Parameters{
		Verifier: n.verifier, Self: n.GetHello().ToPeerEntry(n.Key), Random: rand.New(rand.NewPCG(n.Seed, 0)), GetVoteLimit: n.Faults.GetVoteLimit,
		GetRoundTrip: getLinkRoundTrip,
	})
	v.timer = time.AfterFunc(math.MaxInt64, func() { v.handleEvent(grid.TimerExpired{}) })
	v.pool.Handle(describeChain(n.snapshot.Load()), grid.Instant{})
	return v
}

func getLinkRoundTrip(link *grid.Origin) time.Duration {
	if socket, isSocket := link.Endpoint.(interface{ GetRoundTrip() time.Duration }); isSocket {
		return socket.GetRoundTrip()
	}
	return 0
}

func describeChain(snapshot *Snapshot) grid.ChainChanged {
	return grid.ChainChanged{
		IsReady: snapshot.IsReady(), Head: snapshot.GetHead().GetVoteData(), HeadSchedule: snapshot.HeadSchedule,
		FinalizedPosition: snapshot.GetFinalized().Header.Position, FinalizedHorizon: snapshot.FinalizedHorizon, FindCommittee: snapshot.FindVoters,
		HasBlock: snapshot.HasVotedBlock,
	}
}

func (v *VoteService) updateChain(snapshot *Snapshot) { v.handleEvent(describeChain(snapshot)) }

// handleEvent returns the certificate that a ProposalStarted event has collected, and otherwise nil.
func (v *VoteService) handleEvent(event grid.Event) *types.Certificate {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.handleLocked(event)
}

func (v *VoteService) handleLocked(event grid.Event) (recollected *types.Certificate) {
	now := grid.Instant{Monotonic: time.Now(), UnixMs: v.node.GetTimeMs()}
	var actions []grid.Action
	if slot := v.node.Network.GetSlotAt(now.UnixMs); slot != v.slot {
		v.slot, actions = slot, v.pool.Handle(grid.SlotStarted{}, now)
	}
	for _, action := range append(actions, v.pool.Handle(event, now)...) {
		if result, isResult := action.(grid.Recollected); isResult {
			recollected = result.Certificate
		}
		v.performAction(action)
	}
	if deadline := v.pool.GetDeadline(); !deadline.Equal(v.deadline) {
		v.deadline = deadline
		v.timer.Stop()
		if !deadline.IsZero() {
			v.timer.Reset(time.Until(deadline))
		}
	}
	return recollected
}

func (v *VoteService) performAction(action grid.Action) {
	n := v.node
	switch typed := action.(type) {
	case grid.Send:
		v.sendFrame(typed.Origin, typed.Frame)
	case grid.Ban:
		n.Metrics.bannedLinks.Inc()
		n.Logger.Warn("a link or signer is banned (GRID-BAN-1)", "key", fmt.Sprintf("%#x", typed.Origin.Entry.PublicKey),
			"member", typed.Origin.Entry.Member, "cause", typed.Cause)
		go typed.Origin.Endpoint.Ban(typed.Cause)
	case grid.LogInvalidVote:
		n.Logger.Warn("an own node relayed an invalid vote", "key", fmt.Sprintf("%#x", typed.Origin.Entry.PublicKey), "cause", typed.Cause)
	case grid.ReplaceSilent:
		go typed.Origin.Endpoint.ReplaceSilent()
	case grid.Certified:
		n.Metrics.observeCertificate(typed)
		go func() {
			// The newest goroutine runs first, so on one core the certificate's frames would wait for an fsync.
			runtime.Gosched()
			n.Chain.addCertificate(typed.Certificate)
		}()
	case grid.EvidenceFound:
		go n.Chain.withLock(func() {
			n.Gossip.publishEvidence(gossip.Publication{Topic: gossip.TopicVoteEvidence, Message: typed.Evidence})
		})
	}
}

// hashExpectedVotes hashes the messages of a current block's votes to the curve while the signers sign
// them, so that the first sum of each round does not wait for that.
func (v *VoteService) hashExpectedVotes(entry *chain.Entry) {
	if int64(entry.Header.GetSlot()) < v.node.GetClockSlot() || !entry.Version.HasBlockFinality() {
		return
	}
	runtime.Gosched() // The offer is sent first.
	data, verifier := entry.GetVoteData(), v.node.verifier
	for _, roundData := range []types.VoteData{data, data.ToFinalize()} {
		verifier.HashMessage(verifier.VoteDomain.ComputeSigningRoot(&types.Vote{Data: roundData, Commit: true}))
	}
}

func isRoundFrame(kind uint8) bool {
	return kind >= wire.KindPointVote && kind <= wire.KindSumRequest || kind == wire.KindUnverifiedSum
}

func (v *VoteService) sendFrame(origin *grid.Origin, frame []byte) {
	frame = v.node.Faults.FilterGridFrame(frame, v.pool.Self.Member, origin.Entry.Member)
	if frame == nil {
		return
	}
	if isRoundFrame(frame[wire.FrameHeaderSize-1]) {
		v.node.Metrics.sentGridFrames.Inc()
	}
	origin.Endpoint.SendFrame(frame)
}

// GetLinkState implements links.Handler.
func (v *VoteService) GetLinkState() *wire.LinkState {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.pool.GetLinkState()
}

// OpenLink implements links.Handler.
func (v *VoteService) OpenLink(origin *grid.Origin) {
	v.node.segmentLinks.openLink(origin)
	v.handleEvent(grid.OriginOpened{Origin: origin})
}

// CloseLink implements links.Handler.
func (v *VoteService) CloseLink(origin *grid.Origin) {
	v.node.segmentLinks.closeLink(origin)
	v.node.clocks.removeOrigin(origin)
	v.node.polls.removeOrigin(origin)
	v.handleEvent(grid.OriginClosed{Origin: origin})
}

// HandleLinkFrame implements links.Handler.
func (v *VoteService) HandleLinkFrame(origin *grid.Origin, kind uint8, payload []byte) {
	if kind >= wire.KindPushedSegment && kind <= wire.KindPingAnswer {
		v.node.segmentLinks.handleFrame(origin, kind, payload)
		return
	}
	if wire.IsPollKind(kind) {
		v.node.polls.receiveLinkFrame(origin, kind, payload)
		return
	}
	if kind == wire.KindGroupClocks {
		v.node.clocks.receiveLinkFrame(origin, payload)
		return
	}
	if isRoundFrame(kind) {
		v.node.Metrics.receivedGridFrames.Inc()
	}
	v.handleEvent(grid.FrameReceived{Origin: origin, Kind: kind, Payload: payload})
}

// GetParticipation returns the absent groups.
func (v *VoteService) GetParticipation() (participation Participation) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	participation.AbsentGroups, participation.AbsentStake, participation.TotalStake = v.pool.ListAbsent()
	return participation
}

func (v *VoteService) getStatistics() (linkCount int, verificationCount uint64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.pool.CountLinks(), v.pool.CountVerifications()
}

func (v *VoteService) measureRounds() (size, limit int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.pool.Measure()
}
