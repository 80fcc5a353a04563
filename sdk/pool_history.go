package sdk

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/archive"
)

// History describes the blocks that the nodes of a pool and Options.Archive keep.
type History struct {
	// EarliestSlot is the lowest of the nodes that answered, or math.MaxUint64. An archive that reaches that slot lowers it.
	EarliestSlot uint64
	// EarliestNodeSlot is EarliestSlot without the archive.
	EarliestNodeSlot uint64
	// ArchivedRanges are what the archives have before EarliestSlot, in ascending order. A gap follows each.
	ArchivedRanges []archive.Range
	IsAnySyncing   bool
	// IsAnyBackfilling is set if a node will fetch earlier blocks, or does not say whether it will (API-SYNC-1).
	IsAnyBackfilling bool
	// HasOwnNode is set if a ready node of the bank's own member has answered. Other members' nodes could hide what they keep.
	HasOwnNode bool
	// Failure is the error of a node or an archive that did not answer, and so may keep more.
	Failure error
}

// GetHistory asks every node where its history starts.
func (p *Pool) GetHistory(ctx context.Context) History {
	history := History{EarliestSlot: math.MaxUint64}
	p.visitProbes(ctx, p.nodes, func(result probe) bool {
		if result.err != nil {
			history.Failure = result.err
			return true
		}
		history.EarliestSlot = min(history.EarliestSlot, result.status.EarliestSlot)
		history.HasOwnNode = history.HasOwnNode || result.node.isOwn && result.isReady()
		history.IsAnySyncing = history.IsAnySyncing || result.status.State == NodeSyncing
		history.IsAnyBackfilling = history.IsAnyBackfilling || result.status.EarliestSlot > result.status.BackfillSlot
		return true
	})
	history.EarliestNodeSlot = history.EarliestSlot
	if archives := p.nodes[0].client.archive; archives != nil && 1 < history.EarliestSlot && history.EarliestSlot < types.SegmentBase {
		manifests, err := archives.GetManifests(ctx)
		history.EarliestSlot = archive.ExtendHistory(manifests, types.NewPlainPosition(history.EarliestSlot)).GetSlot()
		history.ArchivedRanges = archive.ListRanges(manifests, types.NewPlainPosition(history.EarliestSlot))
		history.Failure = cmp.Or(history.Failure, err)
	}
	return history
}

// IsFinal reports whether every node has answered that it will never have a block before EarliestSlot.
func (h History) IsFinal() bool { return h.Failure == nil && !h.IsAnySyncing && !h.IsAnyBackfilling }

func (h History) describeGaps(gaps []PositionRange) error {
	fromSlot, toSlot := gaps[0].From.GetSlot(), gaps[0].getLastSlot()
	for _, gap := range gaps {
		fromSlot, toSlot = min(fromSlot, gap.From.GetSlot()), max(toSlot, gap.getLastSlot())
	}
	code, remediation := ErrInconclusive, h.describeGrowth()
	switch {
	case h.EarliestSlot <= max(fromSlot, 1):
		remediation = "a node or an archive has them; repeat the request"
	case h.IsFinal():
		code = ErrHistoryUnavailable
		remediation = fmt.Sprintf("no node keeps blocks before slot=%d; add a node that keeps all history or an --archive, or restore a backup of the outbox",
			h.EarliestSlot)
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
