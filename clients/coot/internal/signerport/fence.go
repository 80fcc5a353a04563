package signerport

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// timeRequest is the latest request for one peer's time.
type timeRequest struct {
	// sessionCount signers had attached when it began, and its answer is valid for those only.
	sessionCount uint64
	clockSlot    int64
	isOpen       bool
}

// fenceWait is a signer's wait for PeersAnswered, which tells it that this node's clock
// is not behind any slot in which an earlier process of that signer may have signed (SERVE-12).
type fenceWait struct {
	startedAt time.Duration
	// lowestTimesMs has each member's lowest answer. Every such answer is from after the signer's Attach.
	lowestTimesMs map[uint64]uint64
}

// GetLongestWait returns for how long the signer that attached first among the waiting ones has waited.
func (p *Port) GetLongestWait() (duration time.Duration, isWaiting bool) {
	defer p.lock()()
	for _, current := range p.sessions {
		if current.wait != nil {
			return p.clock.Elapsed() - current.wait.startedAt, true
		}
	}
	return 0, false
}

// requestTimes asks each live peer once in a slot, and again for a signer that has attached since.
func (p *Port) requestTimes() {
	peers := slices.DeleteFunc(p.node.ListStatuses(), func(peer wire.PeerStatus) bool { return !peer.IsLive() || peer.Member == p.ownMember })
	for _, peer := range peers {
		if started, isDue := p.startTimeRequest(peer.Key); isDue {
			p.node.RequestTime(peer.Key, func(answer *types.Time) { p.finishTimeRequest(&peer, started, answer) })
		}
	}
}

func (p *Port) startTimeRequest(key types.EdKey) (started timeRequest, isDue bool) {
	clockSlot := p.getClockSlot()
	defer p.lock()()
	started = timeRequest{p.sessionCount, clockSlot, false}
	if latest := p.timeRequests[key]; latest.isOpen || latest == started {
		return started, false
	}
	p.timeRequests[key] = timeRequest{p.sessionCount, clockSlot, true}
	return started, true
}

func (p *Port) finishTimeRequest(peer *wire.PeerStatus, started timeRequest, answer *types.Time) {
	defer p.Signal.Notify()
	defer p.lock()()
	p.timeRequests[peer.Key] = started
	for _, current := range p.sessions {
		if answer == nil || current.wait == nil || current.origin.Connection > started.sessionCount {
			continue
		}
		if lowestMs, isKept := current.wait.lowestTimesMs[peer.Member]; !isKept || answer.TimeMs < lowestMs {
			current.wait.lowestTimesMs[peer.Member] = answer.TimeMs
		}
	}
}

// endWait ends a signer's wait, and reports so, once the clock has reached the node's own time and that of members with over
// a third of the stake. Those overlap every quorum. A peer that hangs or claims a time far ahead only fails to count.
func (s *Session) endWait(committee *state.Committee) bool {
	p := s.port
	unlock := p.lock()
	isWaiting := s.wait != nil
	unlock()
	if !isWaiting {
		return false
	}
	ownTimeMs := p.chain.Tree.ComputeTimeMs(p.clock)
	nowMs, isCounted := uint64(p.clock.Now().UnixMilli()), map[uint64]bool{p.ownMember: true}
	defer p.lock()()
	for member, timeMs := range s.wait.lowestTimesMs {
		isCounted[member] = timeMs <= nowMs
	}
	if ownTimeMs > nowMs || committee.SumMemberStakes(isCounted) <= committee.GetTotalStake()/3 {
		return false
	}
	s.wait = nil
	return true
}
