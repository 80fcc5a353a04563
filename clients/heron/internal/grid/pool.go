// Package grid turns votes into certificates (grid.md).
//
// A Pool takes events and collects actions, which its owner takes and performs. It does no I/O,
// has no lock and starts no timer, and equal events in equal order give equal actions.
package grid

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Chain is what a Pool reads of the chain. No method may wait for an import.
type Chain interface {
	// FindCommittee returns the sets of data, or nil if they are unknown or retired (FC-SETS-1).
	FindCommittee(data *types.VoteData) *state.Committee
	GetHead() Head
	// HasBlock reports whether the block with root is in the tree.
	HasBlock(root types.Root) bool
}

// Head describes the head and the finalized block.
type Head struct {
	Root             types.Root
	State            *state.State
	FinalizedHorizon types.Position
	// Finalized is the finalized block's position.
	Finalized types.Position
}

// Origin is where a frame came from: a link, or the connection of a signer.
type Origin struct {
	Key    types.EdKey
	Member uint64
	// SignerID is 0 for a link, and otherwise distinguishes a signer's connections.
	SignerID uint64
}

// IsSigner reports whether the origin is a signer rather than a link.
func (o Origin) IsSigner() bool { return o.SignerID != 0 }

// Message is a frame to send.
type Message struct {
	To    Origin
	Frame wire.Frame
}

// Result is a verified quorum, for the chain.
type Result struct {
	Certificate *types.Certificate
	Committee   *state.Committee
	// Latency is the time since the round's first own vote, if HasLatency: only a round's first result has one.
	Latency    time.Duration
	HasLatency bool
}

// Ban names an origin that broke a rule. The pool has already dropped it.
type Ban struct {
	Origin Origin
	Cause  error
}

// Actions is what the owner has to do.
type Actions struct {
	Messages []Message
	Results  []Result
	Evidence []*types.VoteEvidence
	Bans     []Ban
	// InvalidVotes lists the votes from own links that were dropped without a ban.
	InvalidVotes []*wire.PointVote
	// PairingCount is the number of pairing checks that were made.
	PairingCount int
}

// Options configures a Pool.
type Options struct {
	Rules *transition.Rules
	Clock types.Clock
	Chain Chain
	// Self is this node's key and member.
	Self   Origin
	Random *rand.Rand
}

// Pool holds the rounds of the last 32 slots. It is not safe for concurrent use.
type Pool struct {
	Options
	actions Actions

	// links and rounds are in the order of their creation.
	links           []*link
	linksByKey      map[types.EdKey]*link
	collectorPeriod uint64
	// collectedSlots lists the latest slots in which this node was a collector and received a sum.
	collectedSlots []uint64

	signers []attachedSigner
	reports []voteReport

	rounds []*round
	// timedRounds includes each round that has a deadline. Every frame asks for the earliest, and most rounds are finished.
	timedRounds []*round
	// positions is keyed by VoteData.Position, so a block's two rounds are in different entries.
	positions map[types.Position]*positionVotes
	// namedCounts counts the vote data that each foreign origin has named, by block slot (GRID-FRAME-3).
	namedCounts map[uint64]map[Origin]int
	// deferredBytes counts each member's frames that wait for their sets or their slot.
	deferredBytes map[uint64]int

	// latestSums is indexed by the link's member.
	latestSums [types.MaxMembers]decodedSum

	// cautiousUntil and refusedUntil, by member, are monotonic times (SEGMENT-SUM-1, SEGMENT-SUM-2).
	cautiousUntil time.Duration
	refusedUntil  map[uint64]time.Duration

	absence    absenceTracker
	attendance attendanceTracker
}

// NewPool returns a pool without links or rounds.
func NewPool(options Options) *Pool {
	return &Pool{
		Options: options, collectorPeriod: 1, attendance: attendanceTracker{linkClosedAt: map[uint64]time.Duration{}},
		linksByKey: map[types.EdKey]*link{}, positions: map[types.Position]*positionVotes{},
		namedCounts: map[uint64]map[Origin]int{}, deferredBytes: map[uint64]int{}, refusedUntil: map[uint64]time.Duration{},
	}
}

// never is the time of a timer that is not running.
const never = time.Duration(math.MaxInt64)

func (p *Pool) getNow() time.Duration { return p.Clock.Monotonic() }
func (p *Pool) getClockSlot() int64   { return p.Rules.Config.SlotAt(p.Clock.NowMs()) }
func (p *Pool) isOwn(o Origin) bool   { return o.Member == p.Self.Member }

func (p *Pool) getSegmentLimit() int { return p.Chain.GetHead().State.GetSegmentLimit(&p.Rules.Config) }

func (p *Pool) getTicks(count int) time.Duration {
	return (timing.BlockTimer(count) * timing.GridTick).Get(&p.Rules.Config)
}

// TakeActions returns the actions since the last call.
func (p *Pool) TakeActions() Actions {
	actions := p.actions
	p.actions = Actions{}
	return actions
}

// GetDeadline returns the monotonic time at which RunTimers is due, and false if no timer runs.
func (p *Pool) GetDeadline() (deadline time.Duration, isRunning bool) {
	deadline = never
	p.timedRounds = slices.DeleteFunc(p.timedRounds, func(r *round) bool { return r.deadline == never })
	for _, r := range p.timedRounds {
		deadline = min(deadline, r.deadline)
	}
	if len(p.reports) > 0 {
		deadline = min(deadline, p.reports[0].deadline)
	}
	return deadline, deadline != never
}

// RunTimers acts on the timers that have expired.
func (p *Pool) RunTimers() {
	now := p.getNow()
	for _, r := range p.rounds {
		if r.deadline <= now {
			p.advanceRound(r)
		}
	}
	p.sendDueReports()
}

// advanceRound does what is due in a round and sets its deadline. It follows each change of the round.
func (p *Pool) advanceRound(r *round) {
	r.deadline = never
	if r.committee != nil {
		p.relayDueVotes(r)
		p.flushIfDue(r)
		p.repairIfDue(r)
		p.requestCertificateIfDue(r)
	}
}

// checkOrSetDeadline reports whether deadline has passed, and otherwise makes sure that the round's timer expires by then.
func (p *Pool) checkOrSetDeadline(r *round, deadline time.Duration) bool {
	if deadline > p.getNow() {
		p.lowerDeadline(r, deadline)
		return false
	}
	return true
}

func (p *Pool) lowerDeadline(r *round, deadline time.Duration) {
	r.deadline = min(r.deadline, deadline)
	if r.deadline != never && !slices.Contains(p.timedRounds, r) {
		p.timedRounds = append(p.timedRounds, r)
	}
}

// RunDuties drops old rounds and starts those that were waiting for their sets or their slot. The
// owner calls it after each import, and at the start and the middle of each slot.
func (p *Pool) RunDuties() {
	p.dropExpiredRounds()
	for _, r := range p.rounds {
		p.activateRound(r)
	}
	p.pollAbsentGroups()
}

// GetUsage estimates the pool's memory. The limit is what all members together could make it hold.
func (p *Pool) GetUsage() bounded.Usage {
	const roundBytes = 640
	head := p.Chain.GetHead().State
	termBytes := 640 + len(head.Committee.Entries)/4
	usage := bounded.Usage{Name: "votes"}
	for _, r := range p.rounds {
		usage.Bytes += roundBytes + termBytes*(len(r.votes)+len(r.claims))
	}
	for member := range uint64(len(head.Core.Members)) {
		quota := p.getQuota(Origin{Member: member})
		// Of a slot's 124 positions, all but the initial one have the short window.
		positionCount := maxLeadSlots + 1 + types.MaxCertificateAge + (maxSegmentAgeSlots+1+maxSegmentLeadSlots)*(types.ViewCount*types.MaxSegmentsPerSlot-1)
		roundCount := 2 * positionCount * quota.roundsPerMember
		usage.Bytes += p.deferredBytes[member]
		usage.LimitBytes += quota.deferredBytes + roundCount*(roundBytes+termBytes*MaxLinksPerMember)
	}
	return usage
}
