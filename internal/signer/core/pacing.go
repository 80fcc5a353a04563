package core

import (
	"cmp"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	blockRoundSampleCount    = 4
	finalizeRoundSampleCount = 5
	// pacingFactor lets the finalize round end, and gives the nodes outside its quorum as long again.
	pacingFactor = 2
	// idleHalfRoundTripCount is a round's two round trips, and a half for the spread of the links' delays.
	idleHalfRoundTripCount = 5
	// blockRoundTimeoutFactor times R is how long a block round counts as in progress.
	blockRoundTimeoutFactor = 3
	// maxOfferAgeSlots is the age after which nodes do not offer a block (SERVE-2).
	maxOfferAgeSlots = 4
	// maxRoundSlots bounds a sample, and the wait for a round. A longer time is an outage or a pause.
	maxRoundSlots = 4
	// maxUnfinalizedCount bounds the certificates that wait for a sample while nothing is finalized.
	maxUnfinalizedCount = 64
)

// certification is an agreed Certified, with the monotonic time at which it became the highest.
type certification struct {
	protection.BlockID
	timeMs int64
}

// blockImport is a block that a node has reported as importing until the monotonic time endMs, which may be in the future.
type blockImport struct {
	position types.Position
	endMs    int64
}

// pacing has the measurements of SEGMENT-PACE-1. The samples are oldest first.
type pacing struct {
	highest certification
	// sampledVote is the vote of the latest sample of R. Nodes report its certificate again whenever they return.
	sampledVote  protection.BlockID
	latestImport blockImport
	// finalized is the latest position that the required clients report as finalized.
	finalized                       types.Position
	unfinalized                     []certification
	blockRoundsMs, finalizeRoundsMs []int64
}

func (c *Core) handleSegmentStatus(conn *connection, status *direct.SegmentStatus) error {
	if status.SegmentLimit < 1 || status.SegmentLimit > types.MaxSegments {
		return fmt.Errorf("SEGMENT-STATUS-1: segment_limit=%d, expected 1 to %d", status.SegmentLimit, types.MaxSegments)
	}
	conn.segmentStatus, conn.segmentStatusTimeMs = *status, c.now.MonotonicMs
	return nil
}

func appendSample[T any](samples []T, sample T, maxCount int) []T {
	return append(samples[max(len(samples)+1-maxCount, 0):], sample)
}

// selectSample returns the sample at index in ascending order. It runs many times for each event, and sorts on the stack.
func selectSample(samples []int64, index int) int64 {
	sorted := append(make([]int64, 0, max(blockRoundSampleCount, finalizeRoundSampleCount)), samples...)
	slices.Sort(sorted)
	return sorted[index]
}

func (c *Core) appendRoundSample(samplesMs []int64, startMs int64, maxCount int) []int64 {
	if roundMs := c.now.MonotonicMs - startMs; roundMs <= maxRoundSlots*c.slotMs {
		return appendSample(samplesMs, roundMs, maxCount)
	}
	return samplesMs
}

// updatePacing follows the highest agreed certificate. That is derived anew from the nodes' latest reports, so that a false one does not last.
func (c *Core) updatePacing(usable []*connection) {
	p := &c.pacing
	p.finalized = c.findReachedPosition(usable, func(conn *connection) types.Position { return conn.segmentStatus.FinalizedPosition })
	if highest := c.findHighestCertified(usable); highest != p.highest.BlockID {
		isNew := highest.Position.IsAfter(p.highest.Position)
		p.highest = certification{highest, c.now.MonotonicMs}
		if isNew && highest == c.protection.LastVote && highest != p.sampledVote {
			p.blockRoundsMs, p.sampledVote = c.appendRoundSample(p.blockRoundsMs, c.lastVoteTimeMs, blockRoundSampleCount), highest
		}
		// After the lock deadline, the finalize round waits for the next block, so its time is no sample.
		if isNew && highest.Position.IsAfter(p.finalized) && c.isLockTimely(highest.Position) {
			p.unfinalized = appendSample(p.unfinalized, p.highest, maxUnfinalizedCount)
		}
	}
	p.unfinalized = slices.DeleteFunc(p.unfinalized, func(certified certification) bool {
		isFinalized := !certified.Position.IsAfter(p.finalized)
		if isFinalized {
			p.finalizeRoundsMs = c.appendRoundSample(p.finalizeRoundsMs, certified.timeMs, finalizeRoundSampleCount)
		}
		return isFinalized
	})
	p.latestImport.endMs = min(p.latestImport.endMs, c.now.MonotonicMs)
	if imports := c.listImports(usable); len(imports) > 0 {
		p.latestImport = slices.MinFunc(imports, func(a, b blockImport) int {
			return cmp.Or(a.position.Compare(b.position), cmp.Compare(b.endMs, a.endMs))
		})
	}
}

func (c *Core) findHighestCertified(usable []*connection) (highest protection.BlockID) {
	for _, conn := range usable {
		for _, certified := range slices.Backward(conn.certified) {
			block := protection.BlockID{Position: certified.Position, Root: certified.BlockRoot}
			if block.Position.IsAfter(highest.Position) && c.hasRequiredClients(listCertifiers(usable, block)) {
				highest = block
			}
		}
	}
	return highest
}

// listCertifiers returns those of connections that have lately reported the certificate of block.
func listCertifiers(connections []*connection, block protection.BlockID) []*connection {
	certified := direct.Certified{Position: block.Position, BlockRoot: block.Root}
	return filterConnections(connections, func(conn *connection) bool { return slices.Contains(conn.certified, certified) })
}

// getBlockRoundMs returns R of SEGMENT-PACE-1. It leaves out the longest sample, since one late certificate,
// as at the loss of a site, would otherwise move every backup's poll past the slot's end.
func (c *Core) getBlockRoundMs() int64 {
	samples := c.pacing.blockRoundsMs
	if len(samples) == 0 {
		return c.schedule.scaleDuration(initialBlockRoundMs)
	}
	return selectSample(samples, min(len(samples)-1, blockRoundSampleCount-2))
}

// getFinalizeRoundMs returns T of SEGMENT-PACE-1, or false before its first sample.
func (c *Core) getFinalizeRoundMs() (int64, bool) {
	samples := c.pacing.finalizeRoundsMs
	if len(samples) == 0 {
		return 0, false
	}
	return selectSample(samples, (len(samples)-1)/2), true
}

// getBusyMs returns the part of a finalize round of roundMs that the links' delays do not explain.
func (c *Core) getBusyMs(roundMs int64) int64 {
	return max(0, roundMs-idleHalfRoundTripCount*c.schedule.roundTripMs/2)
}

// getPacingDelayMs returns G of SEGMENT-PACE-1. One short round ends a long delay, since a network that makes
// few segments also takes few samples.
func (c *Core) getPacingDelayMs() int64 {
	roundMs, isMeasured := c.getFinalizeRoundMs()
	if !isMeasured {
		return c.slotMs
	}
	samples := c.pacing.finalizeRoundsMs
	return pacingFactor * c.getBusyMs(min(roundMs, samples[len(samples)-1]))
}

// getCycleBoundMs returns C of SEGMENT-PACE-1, which bounds the time from a certificate to the vote for a working
// proposer's next segment. Its margin covers the difference between that proposer's samples and this signer's.
func (c *Core) getCycleBoundMs() int64 {
	delayMs := c.slotMs
	if roundMs, isMeasured := c.getFinalizeRoundMs(); isMeasured {
		delayMs = 2 * pacingFactor * c.getBusyMs(roundMs)
	}
	return 2 * (c.getBlockRoundMs() + delayMs)
}

// isEarlierBlockInProgress reports whether the initial segment of a slot before the schedule's is still being
// imported or voted on. Its certificate may never come, so that wait ends after a multiple of R (SEGMENT-PACE-2).
func (c *Core) isEarlierBlockInProgress() bool {
	if c.schedule.segmentLimit == 1 {
		return false
	}
	voted := c.protection.LastVote.Position
	timeoutMs := min(blockRoundTimeoutFactor*c.getBlockRoundMs(), maxRoundSlots*c.slotMs)
	if voted.IsInitial() && voted.IsAfter(c.pacing.highest.Position) && !c.hasReached(c.lastVoteTimeMs+timeoutMs) {
		return true
	}
	// A faulty proposer can prolong an assembly part by part, which must not stop a network with spare CPU time.
	return c.getCycleBoundMs() >= c.slotMs/2 && slices.ContainsFunc(c.listImports(c.listUsableConnections()), func(block blockImport) bool {
		ageSlots := c.schedule.slot - int64(block.position.GetSlot())
		return block.position.IsInitial() && ageSlots > 0 && ageSlots <= maxOfferAgeSlots
	})
}

// listImports returns the blocks after the latest vote that connections are receiving.
func (c *Core) listImports(connections []*connection) (imports []blockImport) {
	for _, conn := range connections {
		block := blockImport{conn.segmentStatus.ImportingPosition, conn.segmentStatusTimeMs + c.schedule.scaleDuration(importingLifetimeMs)}
		if block.position.IsAfter(c.protection.LastVote.Position) && !c.hasReached(block.endMs) {
			imports = append(imports, block)
		}
	}
	return imports
}
