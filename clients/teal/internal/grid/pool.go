// Package grid is the vote pool of grid.md. It turns events into actions, performs no I/O, reads no
// clock and never calls the chain.
package grid

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const ticksPerSlot = 120

// Parameters configure a Pool.
type Parameters struct {
	Verifier *committee.Verifier
	Self     wire.PeerEntry
	Random   *rand.Rand
	// GetVoteLimit returns how many own votes a round counts. Only fault injection lowers it.
	GetVoteLimit func() int
	// GetRoundTrip returns the transport's estimate for a link, or 0 without one. It must not block, and may be nil.
	GetRoundTrip func(link *Origin) time.Duration
}

// task is work that is due later, unless it becomes obsolete first.
type task struct {
	due        time.Time
	isObsolete func() bool
	run        func()
}

// Pool holds the rounds of the last 32 slots. It is not safe for concurrent use.
type Pool struct {
	Parameters
	tick time.Duration

	now     Instant
	actions []Action
	tasks   []task

	chain          ChainChanged
	links, signers []*Origin
	// rounds is in the order of creation, so that equal events give equal actions.
	rounds       []*round
	roundsByData map[types.VoteData]*round
	roundsBySlot map[uint64][]*round // By block slot.
	// timedRounds has the rounds with a deadline, so that an event does not visit the others.
	timedRounds []*round
	votes       map[groupPosition][]*vote

	// hasRankedLinks tells whether Origin.isNear was set in the current slot.
	hasRankedLinks bool

	period        uint64
	listedKeys    map[types.EdKey]bool
	participation participation
	attendance    attendance

	// refusalEndSlots has the slot from which each refused member's frames 29 are taken again.
	refusalEndSlots map[uint64]int64
	// cautionEndSlot is the slot from which this node sends frame 29 again.
	cautionEndSlot int64

	verificationCount uint64
}

// NewPool returns a pool without origins.
func NewPool(parameters Parameters) *Pool {
	return &Pool{
		Parameters: parameters, tick: parameters.Verifier.GetDuration(1) / ticksPerSlot, period: 1,
		roundsByData: map[types.VoteData]*round{}, roundsBySlot: map[uint64][]*round{}, votes: map[groupPosition][]*vote{}, listedKeys: map[types.EdKey]bool{},
		refusalEndSlots: map[uint64]int64{},
	}
}

// Handle applies an event and everything that is due by now, and returns what the caller must do.
func (p *Pool) Handle(event Event, now Instant) []Action {
	p.now, p.actions = now, nil
	event.applyTo(p)
	p.runDueTasks()
	for index := 0; index < len(p.timedRounds); index++ { // A certificate may append its finalize round.
		if current := p.timedRounds[index]; p.isDue(current.deadline) {
			p.advanceRound(current)
		}
	}
	p.timedRounds = slices.DeleteFunc(p.timedRounds, func(current *round) bool {
		current.isTimed = !current.deadline.IsZero()
		return !current.isTimed
	})
	p.runDueTasks() // Those of the messages that a round has just taken up.
	return p.actions
}

// GetDeadline returns when TimerExpired is due, or the zero time.
func (p *Pool) GetDeadline() (deadline time.Time) {
	for _, pending := range p.tasks {
		deadline = getEarlier(deadline, pending.due)
	}
	for _, current := range p.timedRounds {
		deadline = getEarlier(deadline, current.deadline)
	}
	return deadline
}

// getEarlier returns the earlier of two deadlines, where the zero time means never.
func getEarlier(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

func (p *Pool) isDue(deadline time.Time) bool {
	return !deadline.IsZero() && !p.now.Monotonic.Before(deadline)
}

func (p *Pool) getClockSlot() int64 { return p.Verifier.GetSlotAt(p.now.UnixMs) }

func (p *Pool) scheduleTask(delayTicks time.Duration, isObsolete func() bool, run func()) {
	p.tasks = append(p.tasks, task{p.now.Monotonic.Add(delayTicks * p.tick), isObsolete, run})
}

func (p *Pool) runDueTasks() {
	var remaining []task
	for _, pending := range p.tasks {
		switch {
		case pending.isObsolete():
		case p.isDue(pending.due):
			pending.run()
		default:
			remaining = append(remaining, pending)
		}
	}
	p.tasks = remaining
}

func (TimerExpired) applyTo(*Pool) {}

func (e ChainChanged) applyTo(p *Pool) {
	if e.IsReady != p.chain.IsReady {
		p.resetAttendance()
	}
	p.chain = e
	for _, current := range p.rounds {
		if position := current.data.GetBlockPosition(); current.dropTime.IsZero() && !position.IsInitial() && e.FinalizedPosition.IsAfter(position) {
			current.dropTime = p.now.Monotonic.Add(p.Verifier.GetDuration(1))
		}
		if current.voters == nil || !current.deadline.IsZero() {
			p.touchRound(current)
		}
	}
}

func (SlotStarted) applyTo(p *Pool) {
	p.dropRounds(func(current *round) bool { return p.isExpired(current.data) || p.isDue(current.dropTime) })
	maps.DeleteFunc(p.votes, func(key groupPosition, _ []*vote) bool { return p.isTooOld(types.VoteData{Position: key.position}) })
	p.hasRankedLinks = false
	p.reportSilentLinks()
	p.announceLinkState()
	p.announceAttendance()
	p.pollVoters()
}

// sendFrame encodes *pointer once and sends it to those of targets that are open.
func (p *Pool) sendFrame(kind uint8, pointer any, targets ...*Origin) {
	var frame []byte
	for _, target := range targets {
		if target.isClosed {
			continue
		}
		if frame == nil {
			frame = wire.EncodeFrame(kind, pointer)
		}
		p.actions = append(p.actions, Send{target, frame})
	}
}

// CountVerifications returns the number of pairing checks since the start.
func (p *Pool) CountVerifications() uint64 { return p.verificationCount }

// Measure returns the approximate bytes of the rounds, and the limit that GRID-FRAME-3 gives them
// with the present origins and committee.
func (p *Pool) Measure() (size, limit int) {
	const roundBytes, originBytes, voteBytes = 1024, 48, 400
	groupCount := len(p.chain.HeadSchedule.Entries)
	claimBytes := 700 + groupCount/4
	size = len(p.votes) * voteBytes
	for _, current := range p.rounds {
		size += roundBytes + len(current.peers)*originBytes + (len(current.claims)+len(current.ownVotes)+len(current.deferred))*claimBytes
	}
	// Rounds outlive their links, so the two selected links of each member always count.
	originCount := 1 + max(len(p.links), 2*len(p.chain.HeadSchedule.ListStakedMembers())) + len(p.signers)
	dataSlotCount := 2 * (maxAgeSlots + 1 + maxLeadSlots) * p.chain.HeadSchedule.SegmentLimit
	return size, dataSlotCount * (originCount*maxTrustedRounds*(roundBytes+claimBytes) + 2*groupCount*(voteBytes+claimBytes))
}
