// Package polls relays a backup's polls to all signers, and their answers back along the same path (polls.md).
// It waits for no import, replay or fsync.
package polls

import (
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// The limits of POLL-CHECK-1.
const (
	maxRound = 8
	// maxAttempts is for one slot and group.
	maxAttempts = 32
)

// Host is what the relay needs from the node. It is called without the relay's lock, and no method blocks.
type Host interface {
	IsReady() bool
	ListLinks() []grid.Origin
	// SendFrame drops the frame if the link or the signer's connection has closed.
	SendFrame(receiver grid.Origin, frame wire.Frame)
	SendToSigners(frame wire.Frame)
	// HandleAttempt is called after the relay has started to keep an attempt.
	HandleAttempt()
}

// Sender is the origin of a frame. GroupID is the attached group of a signer.
type Sender struct {
	grid.Origin
	GroupID uint64
}

type keptAttempt struct {
	types.Attempt
	source       grid.Origin
	hasSelection bool
	// hasFloodedPoll and hasFloodedSelection say that the frame went to the foreign links.
	hasFloodedPoll, hasFloodedSelection bool

	answeredGroupIDs map[uint64]bool
	// unsent waits until the monotonic time nextSendAt.
	unsent     []types.Answer
	nextSendAt time.Duration
}

// Relay is safe for concurrent use.
type Relay struct {
	// Signal is notified when Step must run.
	Signal limits.Signal

	chain     *chain.Chain
	clock     clock.Clock
	host      Host
	ownMember uint64

	mutex    sync.Mutex
	attempts []*keptAttempt
}

// New returns a relay without attempts.
func New(blockChain *chain.Chain, timeSource clock.Clock, host Host, ownMember uint64) *Relay {
	return &Relay{Signal: limits.NewSignal(), chain: blockChain, clock: timeSource, host: host, ownMember: ownMember}
}

// HandleFrame takes frame 53 or 54. An error is a violation.
func (r *Relay) HandleFrame(sender Sender, kind uint8, payload []byte) error {
	if r.chain.GetSegmentLimit() == 1 {
		return nil
	}
	if kind == direct.KindAnswers {
		answers, err := wire.Decode[types.Answers](payload)
		if err == nil {
			r.handleAnswers(sender, answers)
		}
		return err
	}
	poll, err := wire.Decode[types.Poll](payload)
	if err == nil && r.host.IsReady() && r.isAcceptable(sender, &poll.Attempt) {
		r.relayPoll(sender.Origin, poll, wire.Frame{Kind: kind, Payload: payload})
	}
	return err
}

func (r *Relay) isCurrentSlot(slot uint64) bool {
	distance := int64(min(slot, types.MaxSlot)) - r.chain.Network.GetSlotAt(r.clock.Now())
	return distance >= -1 && distance <= 1
}

// isAcceptable applies steps 1 to 3 of POLL-CHECK-1.
func (r *Relay) isAcceptable(sender Sender, attempt *types.Attempt) bool {
	if !r.isCurrentSlot(attempt.Slot) || attempt.View < 1 || attempt.View > types.MaxView || attempt.Round < 1 || attempt.Round > maxRound {
		return false
	}
	if sender.IsSigner() {
		return attempt.GroupID == sender.GroupID && r.isBackupOnParent(attempt)
	}
	network, head := r.chain.Network, r.chain.GetView().HeadState
	isOfSender := attempt.GroupID < uint64(len(head.Groups)) && head.Groups[attempt.GroupID].Member == sender.Member
	return (sender.Member == r.ownMember || isOfSender || network.IsDevelopment) &&
		(head.GetSchedule(network).IsPossibleProposer(attempt.Slot+attempt.View, attempt.GroupID) || r.isBackupOnParent(attempt))
}

func (r *Relay) isBackupOnParent(attempt *types.Attempt) bool {
	parent, schedule := r.chain.Tree.GetTreeEntry(attempt.Parent.Root), r.chain.States.GetSchedule(attempt.Parent.Root)
	viewChange := &types.BlockHeader{Position: types.NewSegmentPosition(attempt.Slot, attempt.View, 1), Proposer: attempt.GroupID}
	return parent != nil && schedule != nil && parent.Header.Position == attempt.Parent.Position &&
		transition.CheckProposer(&parent.Header, schedule, viewChange) == nil
}

// relayPoll applies POLL-RELAY-1 to an acceptable frame.
func (r *Relay) relayPoll(origin grid.Origin, poll *types.Poll, frame wire.Frame) {
	isAccepted, isFlooded := r.recordPoll(origin, poll)
	if isAccepted {
		r.host.SendToSigners(frame)
		defer r.host.HandleAttempt()
	}
	if !isFlooded && (!isAccepted || origin.Member == r.ownMember && !origin.IsSigner()) {
		return
	}
	for _, link := range r.host.ListLinks() {
		if isFlooded || link.Member == r.ownMember {
			r.host.SendFrame(link, frame)
		}
	}
}

// recordPoll applies steps 4 and 5 of POLL-CHECK-1. isFlooded says that the frame goes to all links, even if a link's copy came first.
func (r *Relay) recordPoll(origin grid.Origin, poll *types.Poll) (isAccepted, isFlooded bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeExpired()
	kept := r.findAttempt(&poll.Attempt)
	if kept == nil {
		if r.countAttempts(poll.Attempt.Slot, poll.Attempt.GroupID) == maxAttempts {
			return false, false
		}
		kept, isAccepted = &keptAttempt{Attempt: poll.Attempt, source: origin, answeredGroupIDs: map[uint64]bool{}}, true
		r.attempts = append(r.attempts, kept)
	}
	hasFlooded := &kept.hasFloodedPoll
	if poll.IsSelection() {
		isAccepted, hasFlooded = !kept.hasSelection, &kept.hasFloodedSelection
		kept.hasSelection = true
	}
	if origin.IsSigner() {
		kept.source, isFlooded = origin, !*hasFlooded
		*hasFlooded = true
	}
	return isAccepted, isFlooded
}

func (r *Relay) findAttempt(attempt *types.Attempt) *keptAttempt {
	for _, kept := range r.attempts {
		if kept.Attempt == *attempt {
			return kept
		}
	}
	return nil
}

func (r *Relay) countAttempts(slot, groupID uint64) (attemptCount int) {
	for _, kept := range r.attempts {
		if kept.Slot == slot && kept.GroupID == groupID {
			attemptCount++
		}
	}
	return attemptCount
}

// removeExpired also removes what a backward step of the clock has left in the future. The caller holds mutex.
func (r *Relay) removeExpired() {
	r.attempts = slices.DeleteFunc(r.attempts, func(kept *keptAttempt) bool { return !r.isCurrentSlot(kept.Slot) })
}

// HasAttemptOn reports whether the relay keeps an attempt with that parent.
func (r *Relay) HasAttemptOn(parentRoot types.Root) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeExpired()
	return slices.ContainsFunc(r.attempts, func(kept *keptAttempt) bool { return kept.Parent.Root == parentRoot })
}

// GetUsage reports the attempts, each with an entry for every group. Unsent answers last a fifth of a tick, and are not counted.
func (r *Relay) GetUsage() limits.Usage {
	const slotCount, attemptBytes, groupBytes = 3, 256, 24
	head := r.chain.GetView().HeadState
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeExpired()
	backupCount := min(len(head.Groups), types.MaxView*types.MaxProposerDraws)
	return limits.CountUsage("poll_attempts", len(r.attempts), slotCount*backupCount*maxAttempts, attemptBytes+groupBytes*len(head.Committee.Entries))
}
