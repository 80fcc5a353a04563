package sdk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/archive"
)

// History describes the blocks that the nodes of a pool and Options.Archive keep.
type History struct {
	// EarliestSlot is the lowest of the nodes that answered, or math.MaxUint64. An archive that reaches that slot lowers it.
	EarliestSlot uint64
	// EarliestNodeSlot is where the history starts that the nodes together keep without a gap up to their latest block, or math.MaxUint64.
	EarliestNodeSlot uint64
	IsAnySyncing     bool
	// IsAnyBackfilling is set if a node will fetch earlier blocks, or does not say whether it will (API-SYNC-1).
	IsAnyBackfilling bool
	// HasOwnNode is set if a ready node of the bank's own member has answered. Other members' nodes could hide what they keep.
	HasOwnNode bool
	// Failure is the error of a node or an archive that did not answer, and so may keep more.
	Failure error

	nodeRanges []archive.Range
	manifests  []*archive.Manifest
}

// GetNodeHistory is GetHistory without Options.Archive, whose server may take long to fail.
func (p *Pool) GetNodeHistory(ctx context.Context) History {
	history := History{EarliestSlot: math.MaxUint64}
	p.visitProbes(ctx, p.nodes, func(result probe) bool {
		if result.err != nil {
			history.Failure = result.err
			return true
		}
		history.EarliestSlot = min(history.EarliestSlot, result.status.EarliestSlot)
		first := types.NewPlainPosition(min(max(result.status.EarliestSlot, 1), types.SegmentBase-1))
		history.nodeRanges = append(history.nodeRanges, archive.Range{From: first, End: result.status.FinalizedPosition.GetSuccessor()})
		history.HasOwnNode = history.HasOwnNode || result.node.isOwn && result.isReady()
		history.IsAnySyncing = history.IsAnySyncing || result.status.State == NodeSyncing
		history.IsAnyBackfilling = history.IsAnyBackfilling || result.status.EarliestSlot > result.status.BackfillSlot
		return true
	})
	history.EarliestNodeSlot = findContinuousStart(history.nodeRanges)
	return history
}

// GetArchive returns Options.Archive, which may be nil.
func (p *Pool) GetArchive() *archive.Archive { return p.nodes[0].client.archive }

// GetHistory asks every node and archive which blocks it keeps.
func (p *Pool) GetHistory(ctx context.Context) History {
	history := p.GetNodeHistory(ctx)
	if archives := p.GetArchive(); archives != nil {
		var err error
		history.manifests, err = archives.GetManifests(ctx)
		history.Failure = cmp.Or(history.Failure, err)
	}
	if history.EarliestSlot < types.SegmentBase && history.EarliestSlot > 1 {
		history.EarliestSlot = archive.ExtendHistory(history.manifests, types.NewPlainPosition(history.EarliestSlot)).GetSlot()
	}
	return history
}

// findContinuousStart returns the slot from which ranges have no gap up to their latest end, or math.MaxUint64 if there are none.
func findContinuousStart(ranges []archive.Range) uint64 {
	startSlot := uint64(math.MaxUint64)
	for index, r := range slices.SortedFunc(slices.Values(ranges), func(a, b archive.Range) int { return b.End.Compare(a.End) }) {
		if index == 0 || !r.End.IsBefore(types.NewPlainPosition(startSlot)) {
			startSlot = min(startSlot, r.From.GetSlot())
		}
	}
	return startSlot
}

// FindNextAvailable returns the first positions at or after from that a source lists. They end where any node's range or archived file
// starts or ends, so a reader that fails in them continues with FindNextAvailable(next.End). Nothing of this is proved.
func (h History) FindNextAvailable(from types.Position) (next PositionRange, exists bool) {
	ranges := slices.DeleteFunc(slices.Clone(h.nodeRanges), func(r archive.Range) bool { return r.IsEmpty() || !r.End.IsAfter(from) })
	for _, manifest := range h.manifests {
		if r, exists := manifest.FindNextRange(from); exists {
			ranges = append(ranges, r)
		}
	}
	if len(ranges) == 0 {
		return PositionRange{}, false
	}
	first := slices.MinFunc(ranges, func(a, b archive.Range) int { return a.From.Compare(b.From) })
	next = PositionRange{types.MaxPosition(first.From, from), first.End}
	for _, r := range ranges {
		next.End = types.MinPosition(next.End, r.End)
		if r.From.IsAfter(next.From) {
			next.End = types.MinPosition(next.End, r.From)
		}
	}
	return next, true
}

// isOvertaken reports whether r has a position that no source lists, although one lists a later position.
func (h History) isOvertaken(r PositionRange) bool {
	for r.From = types.MaxPosition(r.From, firstPosition); !r.IsEmpty(); {
		next, exists := h.FindNextAvailable(r.From)
		if !exists || next.From.IsAfter(r.From) {
			return exists
		}
		r.From = next.End
	}
	return false
}

// decideMissingHistory is Call. History is pruned only if every node has refused it after saying that it will fetch no more, and no archive may have it.
// Otherwise it adds ErrInconclusive to the failures, so that AllFailedWith does not report ErrHistoryUnavailable.
func decideMissingHistory[T any](ctx context.Context, p *Pool, call func(*Client) (T, error)) (T, error) {
	for wasFinal := false; ; wasFinal = true { // A backfill may have ended since the first attempt.
		isArchiveUnreadable := false // The failures have only the first error with each code.
		result, err := callNodes(ctx, p, func(client *Client) (T, error) {
			result, err := call(client)
			isArchiveUnreadable = isArchiveUnreadable || errors.Is(err, ErrArchiveUnreadable)
			return result, err
		})
		switch {
		case !AllFailedWith(err, ErrHistoryUnavailable):
			return result, err
		case isArchiveUnreadable:
			return result, nodeFailures{err, fmt.Errorf("%w: an archive may have the blocks; wait for it, repair it, or add another", ErrInconclusive)}
		case wasFinal:
			return result, err
		}
		if history := p.GetHistory(ctx); !history.IsFinal() {
			return result, nodeFailures{err, fmt.Errorf("%w: blocks are missing, and %s", ErrInconclusive, history.describeGrowth())}
		}
	}
}

// IsFinal reports whether every node has answered that it will never have an earlier block.
func (h History) IsFinal() bool { return h.Failure == nil && !h.IsAnySyncing && !h.IsAnyBackfilling }

func (h History) describeGaps(gaps []PositionRange) error {
	fromSlot, toSlot := gaps[0].From.GetSlot(), gaps[0].getLastSlot()
	for _, gap := range gaps {
		fromSlot, toSlot = min(fromSlot, gap.From.GetSlot()), max(toSlot, gap.getLastSlot())
	}
	code, remediation := ErrInconclusive, h.describeGrowth()
	switch {
	case len(h.nodeRanges) > 0 && !slices.ContainsFunc(gaps, h.isOvertaken):
		remediation = "a node or an archive has them; repeat the request"
	case h.IsFinal():
		code = ErrHistoryUnavailable
		remediation = fmt.Sprintf("no node keeps blocks before slot=%d; add a node that keeps all history or an --archive, or restore a backup of the outbox",
			h.EarliestNodeSlot)
	}
	return fmt.Errorf("%w: blocks in slots %d..%d are unread, and %s", code, fromSlot, toSlot, remediation)
}

// describeGrowth says why h is not final. It leaves out the code of Failure, which is not that of the request.
func (h History) describeGrowth() string {
	if h.IsAnySyncing || h.IsAnyBackfilling {
		return "a node is syncing or backfilling; wait for it, or upgrade it if node/syncing has no backfill_slot"
	}
	return fmt.Sprintf("only a node or an archive that does not answer may have them; start that node or remove its URL: %v", h.Failure)
}
