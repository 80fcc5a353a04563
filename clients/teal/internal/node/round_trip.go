package node

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/p2p"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	// roundTripChecksPerSlot is how often the clock is compared with the answers while nothing else happens.
	roundTripChecksPerSlot = 6
	// maxRoundTripDials is the number of members that NET-PEERS-8 dials in a slot.
	maxRoundTripDials = 8
)

// waitingSigner is a session that has not been sent PeersAnswered.
type waitingSigner struct {
	session    *signerSession
	attachedAt time.Time
	// memberTimesMs has each member's lowest answer to the requests that began after attachedAt.
	memberTimesMs map[uint64]uint64
}

// timeRequest is the latest request to one peer.
type timeRequest struct {
	startedAt time.Time
	isOpen    bool
	// signers were waiting when it began, so its answer is valid for them.
	signers []*waitingSigner
}

// roundTripService implements SERVE-12. A signer without its record may have signed up to the time that the
// network has reached, so it signs only once this node's clock has reached what a third of the stake answered.
type roundTripService struct {
	node *Node
	wake chan struct{}

	mutex     sync.Mutex // Guards the fields below, and those of each waitingSigner and timeRequest.
	waiting   []*waitingSigner
	isRunning bool
}

// getChainTimeMs returns the later of the clock and the start of the highest slot in the tree (REQ-TIME-1).
func (n *Node) getChainTimeMs() int64 {
	slot := n.snapshot.Load().HighestSlot
	if slot == 0 {
		return n.GetTimeMs()
	}
	return max(n.GetTimeMs(), n.Network.GetSlotStartMs(int64(slot)))
}

// wakeUp makes the service look at the peers and the node's state, if a signer waits. It never blocks.
func (r *roundTripService) wakeUp() {
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

func (r *roundTripService) addSigner(session *signerSession) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.waiting = append(r.waiting, &waitingSigner{session, time.Now(), map[uint64]uint64{}})
	if !r.isRunning {
		r.isRunning = true
		go r.runUntilIdle()
	}
	r.wakeUp()
}

func (r *roundTripService) removeSigners(sessions ...*signerSession) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.waiting = slices.DeleteFunc(r.waiting, func(signer *waitingSigner) bool { return slices.Contains(sessions, signer.session) })
	if len(r.waiting) == 0 {
		r.wakeUp()
	}
}

func (r *roundTripService) isSignerWaiting() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.waiting) > 0
}

// listWaitingOrStop returns the waiting signers. If there is none, the caller must end.
func (r *roundTripService) listWaitingOrStop() []*waitingSigner {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRunning = len(r.waiting) > 0
	return slices.Clone(r.waiting)
}

func (r *roundTripService) runUntilIdle() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	slotDuration, requests := r.node.Network.GetDuration(1), map[types.EdKey]*timeRequest{}
	var dialedAt time.Time
	for waiting := r.listWaitingOrStop(); len(waiting) > 0; waiting = r.listWaitingOrStop() {
		live := slices.DeleteFunc(r.node.Host.ListStatuses(), func(status wire.PeerStatus) bool { return !status.IsLive })
		r.startRequests(ctx, requests, waiting, live)
		r.releaseSigners(waiting)
		if time.Since(dialedAt) >= slotDuration && r.needsMoreMembers(live) {
			dialedAt = time.Now()
			r.dialMembers(live)
		}
		select {
		case <-r.wake:
		case <-time.After(slotDuration / roundTripChecksPerSlot):
		}
	}
}

// startRequests asks each peer without an open request, if its last one began before a signer attached or a slot ago.
func (r *roundTripService) startRequests(ctx context.Context, requests map[types.EdKey]*timeRequest, waiting []*waitingSigner, live []wire.PeerStatus) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(requests, func(_ types.EdKey, last *timeRequest) bool {
		return !last.isOpen && (time.Since(last.startedAt) >= r.node.Network.GetDuration(1) || !slices.Contains(last.signers, waiting[len(waiting)-1]))
	})
	for _, status := range live {
		if requests[status.Key] == nil {
			requests[status.Key] = &timeRequest{time.Now(), true, waiting}
			go r.runRequest(ctx, &status, requests[status.Key])
		}
	}
}

func (r *roundTripService) runRequest(ctx context.Context, peer *wire.PeerStatus, request *timeRequest) {
	timeMs, hasAnswer := r.requestTime(ctx, peer.Key)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	request.isOpen = false
	for _, signer := range request.signers {
		if lowestMs, found := signer.memberTimesMs[peer.Member]; hasAnswer && (!found || timeMs < lowestMs) {
			signer.memberTimesMs[peer.Member] = timeMs
		}
	}
	r.wakeUp()
}

func (r *roundTripService) requestTime(ctx context.Context, key types.EdKey) (timeMs uint64, hasAnswer bool) {
	err := r.node.Host.Request(ctx, key, wire.RequestTime, nil, func(payload []byte) error {
		answer, err := types.Decode[wire.Time](payload)
		if err == nil {
			timeMs, hasAnswer = answer.TimeMs, true
		}
		return cmp.Or(err, wire.ErrStopReading)
	})
	if !errors.Is(err, wire.ErrInvalidRequest) {
		return timeMs, hasAnswer
	}
	// The peer's program lacks the request, but the round trip has brought its status up to date.
	for _, status := range r.node.Host.ListStatuses() {
		if status.Key == key && status.IsLive {
			return uint64(status.EstimateClockMs()), true
		}
	}
	return 0, false
}

// listAnswered returns the sessions among waiting for which the clock has reached the answers of over a third of the stake.
func (r *roundTripService) listAnswered(waiting []*waitingSigner) (sessions []*signerSession) {
	n, snapshot, nowMs := r.node, r.node.EvaluateSnapshot(), r.node.GetTimeMs()
	if !snapshot.IsReady() || snapshot.HighestSlot > 0 && n.Network.GetSlotStartMs(int64(snapshot.HighestSlot)) > nowMs {
		return nil
	}
	voters := snapshot.HeadSchedule.Committee
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, signer := range waiting {
		isCounted := map[uint64]bool{}
		for member, timeMs := range signer.memberTimesMs {
			isCounted[member] = timeMs <= uint64(max(nowMs, 0))
		}
		isCounted[n.GetHello().GetMember()] = true
		if syncer.ExceedsThird(syncer.SumStake(voters, isCounted), voters.GetActiveStake()) {
			sessions = append(sessions, signer.session)
		}
	}
	return sessions
}

func (r *roundTripService) releaseSigners(waiting []*waitingSigner) {
	if len(r.listAnswered(waiting)) == 0 {
		return
	}
	r.node.Chain.withLock(func() {
		// The signer relies on the clock in the status, which may step at any time, so the test holds before and after it.
		before := r.listAnswered(waiting)
		r.node.signers.sendStatus(before...)
		sessions := slices.DeleteFunc(r.listAnswered(waiting),
			func(session *signerSession) bool { return !session.wasReady || !slices.Contains(before, session) })
		for _, session := range sessions {
			session.SendFrame(wire.NewFrame(wire.KindPeersAnswered, nil))
		}
		r.removeSigners(sessions...)
	})
}

func listSampledMembers(live []wire.PeerStatus) map[uint64]bool {
	isSampled := map[uint64]bool{}
	for _, status := range live {
		isSampled[status.Member] = true
	}
	return isSampled
}

// needsMoreMembers leaves a signer one slot for the answers of the present peers, if those could suffice (NET-PEERS-8).
func (r *roundTripService) needsMoreMembers(live []wire.PeerStatus) bool {
	snapshot, isSampled := r.node.loadSnapshot(), listSampledMembers(live)
	isSampled[r.node.GetHello().GetMember()] = true
	voters := snapshot.HeadSchedule.Committee
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return snapshot.IsReady() && len(r.waiting) > 0 &&
		(time.Since(r.waiting[0].attachedAt) >= r.node.Network.GetDuration(1) ||
			!syncer.ExceedsThird(syncer.SumStake(voters, isSampled), voters.GetActiveStake()))
}

func (r *roundTripService) dialMembers(live []wire.PeerStatus) {
	voters, isSampled := r.node.snapshot.Load().HeadSchedule.Committee, listSampledMembers(live)
	members := slices.DeleteFunc(voters.ListStakedMembers(), func(member uint64) bool { return isSampled[member] })
	rand.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	r.node.Host.RequestDials(p2p.DialDemand{
		StakedMembers: voters.ListStakedMembers(), UnsampledMembers: members[:min(len(members), maxRoundTripDials)],
		ReleasePeer: func(types.EdKey) bool { return false },
	})
}
