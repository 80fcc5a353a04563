// Package grid is the vote pool: the rounds of grid.md. It takes events and returns actions, does no I/O and takes no lock of the chain.
package grid

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

const (
	// A round's block slot is at most maxAgeSlots before the clock's and maxLeadSlots after it (GRID-FRAME-2).
	maxAgeSlots  = types.MaxCertificateAge
	maxLeadSlots = 4
	// The window of a segment that is not initial is narrower, because a slot has 123 such positions.
	maxSegmentAgeSlots, maxSegmentLeadSlots = 2, 1
)

// Chain is what the pool reads. Neither method may block.
type Chain interface {
	GetView() *chain.View
	GetCommittee(setsRoot types.Root) *state.Committee
}

// Options are the dependencies of a Pool.
type Options struct {
	Chain    Chain
	Verifier *verify.Verifier
	Clock    clock.Clock
	Random   *rand.Rand
	// Key and Member are this node's.
	Key    types.EdKey
	Member uint64
	// GetFault returns the aggregator fault of faults.md. Only the test build calls it, and it may be nil.
	GetFault func() string
}

// Pool is not safe for concurrent use. After each event, its owner runs TakeActions and reads GetDeadline. All its times are monotonic.
type Pool struct {
	options Options
	config  *types.Config
	tick    time.Duration

	// links is sorted by key, and slots by data.slot, so that a seeded simulation repeats.
	links           []*link
	slots           []*slotRounds
	signers         []attachedSigner
	collectorPeriod uint64
	participation   participation
	attendance      attendance
	trust           sumTrust
	// lastFinalized is the finalized block's position at the start of the slot.
	lastFinalized types.Position

	actions           []Action
	deadline          time.Duration
	verificationCount uint64
}

// slotRounds has the rounds of one data.slot.
type slotRounds struct {
	dataSlot uint64
	rounds   []*round
	// namedRounds has the rounds that each origin has named (GRID-FRAME-3).
	namedRounds map[Origin][]*round
	// groupVotes has the different votes of each group, in order of arrival.
	groupVotes map[uint64][]*vote
	// memberBytes estimates the memory that each member's origins have caused.
	memberBytes map[uint64]int
	totals      *blockSlotTotals
}

// blockSlotTotals is shared by the positions of one block slot. It includes those that have been dropped.
type blockSlotTotals struct {
	memberBytes map[uint64]int
	// namedCounts has only the origins that GRID-FRAME-3 limits for a block slot.
	namedCounts map[Origin]int
}

// round is everything that the node has for one vote data (GRID-ROUND-1).
type round struct {
	data types.VoteData
	slot *slotRounds
	// hasMessage is false for a round that only schedules requests, which does not exist in the sense of GRID-FRAME-3.
	hasMessage bool
	// isImported marks the block round of a block that the node has imported.
	isImported bool
	// committee is nil while the sets are unknown. Until they are known and the slot has come, messages wait in deferred.
	committee *state.Committee
	deferred  []message
	deadline  time.Duration

	votes []*vote
	flush flushState
	// claims is in the order of GRID-COLLECT-1.
	claims []claim
	// claimedSigners has the groups of all claims so far, also of dropped ones, and claimedWeight their weight.
	claimedSigners types.Bits
	claimedWeight  uint64
	// collected is the latest verified sum of claims, or nil.
	collected      *term
	relayedMembers []uint64
	certificate    *types.PointCertificate
	completeness   completeness
	requests       requestState
	exchanges      map[types.EdKey]linkHistory
}

// New returns a pool without links.
func New(options Options) *Pool {
	config := &options.Verifier.Config
	return &Pool{
		options: options, config: config, tick: config.GetSegmentDuration(timing.GridTick), collectorPeriod: 1, deadline: clock.Never,
		attendance: attendance{linkClosedAt: map[uint64]time.Duration{}}, trust: sumTrust{refusedUntil: map[uint64]time.Duration{}},
	}
}

func (p *Pool) getTime() time.Duration { return p.options.Clock.Elapsed() }

func (p *Pool) getClockSlot() int64 { return p.config.GetSlotAt(p.options.Clock.Now()) }

// TakeActions returns the actions since the last call.
func (p *Pool) TakeActions() []Action {
	p.injectFaults()
	actions := p.actions
	p.actions = nil
	return actions
}

// GetDeadline returns the time at which to call HandleTimer, or clock.Never.
func (p *Pool) GetDeadline() time.Duration { return p.deadline }

// CountVerifications returns the number of pairing checks so far.
func (p *Pool) CountVerifications() uint64 { return p.verificationCount }

func (p *Pool) searchSlot(dataSlot uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(p.slots, dataSlot, func(slot *slotRounds, dataSlot uint64) int { return cmp.Compare(slot.dataSlot, dataSlot) })
}

func (p *Pool) listRounds(dataSlot uint64) []*round {
	if index, isFound := p.searchSlot(dataSlot); isFound {
		return p.slots[index].rounds
	}
	return nil
}

// visitRounds iterates over the rounds. The caller may add some meanwhile.
func (p *Pool) visitRounds(yield func(*round) bool) {
	for _, slot := range slices.Clone(p.slots) {
		for _, current := range slot.rounds {
			if !yield(current) {
				return
			}
		}
	}
}

func (p *Pool) findRound(data *types.VoteData) *round {
	for _, current := range p.listRounds(data.Round) {
		if current.data == *data {
			return current
		}
	}
	return nil
}

func (p *Pool) openSlot(dataSlot uint64) *slotRounds {
	index, isFound := p.searchSlot(dataSlot)
	if !isFound {
		opened := &slotRounds{dataSlot: dataSlot, namedRounds: map[Origin][]*round{}, groupVotes: map[uint64][]*vote{}, memberBytes: map[uint64]int{}}
		opened.totals = p.openTotals(opened.getPosition().GetSlot())
		p.slots = slices.Insert(p.slots, index, opened)
	}
	return p.slots[index]
}

func (p *Pool) openTotals(blockSlot uint64) *blockSlotTotals {
	for _, other := range slices.Backward(p.slots) {
		if other.getPosition().GetSlot() == blockSlot {
			return other.totals
		}
	}
	return &blockSlotTotals{memberBytes: map[uint64]int{}, namedCounts: map[Origin]int{}}
}

// openRound returns the round for data, and creates it if need be.
func (p *Pool) openRound(data *types.VoteData) *round {
	current := p.findRound(data)
	if current == nil {
		current = &round{data: *data, slot: p.openSlot(data.Round), deadline: clock.Never, exchanges: map[types.EdKey]linkHistory{}}
		current.slot.rounds = append(current.slot.rounds, current)
	}
	return current
}

// HandleTimer does what is due.
func (p *Pool) HandleTimer() {
	now := p.getTime()
	p.deadline = clock.Never
	for current := range p.visitRounds {
		if current.deadline <= now || len(current.deferred) > 0 {
			p.advanceRound(current)
		}
		p.deadline = min(p.deadline, current.deadline)
	}
	p.deadline = min(p.deadline, p.finishPoll())
}

// advanceRound does a round's work that is due, and schedules the rest.
func (p *Pool) advanceRound(current *round) {
	current.deadline = min(p.applyDeferred(current), p.relayVotes(current), p.flushVotes(current), p.repairRound(current), p.requestCertificate(current))
	p.deadline = min(p.deadline, current.deadline)
}

// HandleSlot is called at the start of each slot.
func (p *Pool) HandleSlot(isReady bool) {
	p.slots = slices.DeleteFunc(p.slots, func(slot *slotRounds) bool {
		position := slot.getPosition()
		return !p.isNearClock(position, maxAgeSlots, maxLeadSlots) || !position.IsInitial() && position.IsBefore(p.lastFinalized)
	})
	p.lastFinalized = p.options.Chain.GetView().Finalized.Header.Position
	p.reportSilentLinks()
	if isReady {
		p.finishPoll() // Its timer may be late.
		p.startPoll()
		p.attendance.readySlotCount++
		p.updateDetachedGroups()
		p.sendAttendance()
	} else {
		p.participation, p.attendance = participation{}, attendance{linkClosedAt: map[uint64]time.Duration{}}
	}
	p.HandleTimer()
}

// isInWindow reports whether frames for data are taken (GRID-FRAME-2).
func (p *Pool) isInWindow(data *types.VoteData) bool {
	if position := data.GetPosition(); !position.IsInitial() {
		return p.isNearClock(position, maxSegmentAgeSlots, maxSegmentLeadSlots)
	}
	return p.isNearClock(data.GetPosition(), maxAgeSlots, maxLeadSlots)
}

func (p *Pool) isNearClock(position types.Position, ageSlots, leadSlots int64) bool {
	blockSlot, clockSlot := int64(position.GetSlot()), p.getClockSlot()
	return blockSlot >= clockSlot-ageSlots && blockSlot <= clockSlot+leadSlots
}

func (s *slotRounds) getPosition() types.Position {
	return (&types.VoteData{Round: s.dataSlot}).GetPosition()
}

func (p *Pool) getSegmentLimit() int {
	return p.config.GetSegmentLimit(&p.options.Chain.GetView().HeadState.StateCore)
}

// HandleImport is called with the vote data of an imported block, whose sets deferred messages may have waited for.
func (p *Pool) HandleImport(data *types.VoteData) {
	if !p.config.IsOlderThan(data.GetSlot(), maxRequestAgeSlots, p.options.Clock.Now()) {
		current := p.openRound(data)
		current.isImported = true
		p.startRequests(current)
	}
	// Only the newest proof waits in the chain, so a node that stays a block behind would finalize nothing (SEGMENT-FINAL-1).
	if finalize := p.findRound(new(data.GetFinalizeData())); finalize != nil && finalize.certificate != nil {
		p.actions = append(p.actions, DeliverCertificate{Certificate: decodeTerm(finalize.certificate, Origin{}).compressCertificate(&finalize.data),
			Committee: finalize.committee})
	}
	p.HandleTimer()
}

// getEntryBytes estimates a round, a vote or a claim.
func (p *Pool) getEntryBytes() int {
	return 1024 + len(p.options.Chain.GetView().HeadState.Committee.Entries)/4
}

// getMemberLimit returns the bytes that a member may cause for one data.slot. The limits of each origin are not enough,
// because a member can issue any number of node keys.
func (p *Pool) getMemberLimit(member uint64) int {
	const foreignEntries, ownEntries, entriesPerGroup = 128, 2048, 4
	if member != p.options.Member && !p.config.IsDevelopment {
		return foreignEntries * p.getEntryBytes()
	}
	return (ownEntries + entriesPerGroup*len(p.options.Chain.GetView().HeadState.Committee.Entries)) * p.getEntryBytes()
}

// reserveBytes charges a member for something that a slot keeps, unless that would pass its limit.
func (p *Pool) reserveBytes(slot *slotRounds, member uint64, byteCount int) bool {
	limit := p.getMemberLimit(member)
	// A slot has two rounds for each of N segments, but many more positions.
	if slot.memberBytes[member]+byteCount > limit || slot.totals.memberBytes[member]+byteCount > 2*p.getSegmentLimit()*limit {
		return false
	}
	slot.memberBytes[member] += byteCount
	slot.totals.memberBytes[member] += byteCount
	return true
}

// GetUsage reports the rounds.
func (p *Pool) GetUsage() limits.Usage {
	usage := limits.Usage{Name: "grid_rounds"}
	for member := range p.options.Chain.GetView().HeadState.Members {
		usage.LimitBytes += 2 * p.getSegmentLimit() * (maxAgeSlots + 1 + maxLeadSlots) * p.getMemberLimit(uint64(member))
	}
	for _, slot := range p.slots {
		for _, byteCount := range slot.memberBytes {
			usage.Bytes += byteCount
		}
	}
	return usage
}
