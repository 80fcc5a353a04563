package dashboard

import (
	"fmt"
	"math"
	"time"
)

const (
	// backlogSlots consecutive full blocks are a backlog. Fewer are a normal burst.
	backlogSlots = 3
	// reservedShareDivisor gives the part of the block limit that one sender cannot use (SEGMENT-SHARE-1).
	reservedShareDivisor = 32
	// untimedShareDivisor gives the share of untimed transfers that can be due to the delay between a poll's requests.
	untimedShareDivisor = 10
)

// blockUse counts the recent complete slots.
type blockUse struct {
	slotCount, fullCount int
	isBacklogged         bool
}

func (o *observation) isFull(whole *slotBlock) bool {
	if o.core == nil {
		return false
	}
	limit := o.core.GetBlockLimit(o.network.Config)
	return uint64(whole.transferCount) >= limit-limit/reservedShareDivisor
}

func measureBlockUse(o *observation, canonical branch) (use blockUse) {
	firstSlot, endSlot := o.getCompleteSlots(canonical)
	consecutiveCount := 0
	for slot := max(firstSlot, endSlot-min(endSlot, throughputSlots)); slot < endSlot; slot++ {
		use.slotCount++
		switch whole := canonical.blocksBySlot[slot]; {
		case whole == nil: // A missed slot does not end a backlog.
		case o.isFull(whole):
			use.fullCount++
			consecutiveCount++
		case int64(slot) < o.clockSlot: // The current slot may still get segments.
			consecutiveCount = 0
		}
	}
	// A slot with room does not end a backlog while another whole block is pending.
	use.isBacklogged = consecutiveCount >= backlogSlots || use.fullCount >= backlogSlots && o.transfers.pendingCount >= o.core.GetBlockLimit(o.network.Config)
	return use
}

func buildLatencyFigure(o *observation) figure {
	result := figure{ID: "latency", Label: "Submission to finality", Value: missingValue, Detail: "no transfer observed yet"}
	switch latencies := o.transfers.latencies; {
	case o.head == nil:
		result.Detail = "no node is ready"
	case o.isStalled():
		result.Value, result.Level, result.Detail = "stalled", levelBad, "no transfer becomes final"
	case latencies.getCount() > 0:
		result.Value, result.Unit = formatQuantile(latencies, 0.5), "median"
		result.Detail = fmt.Sprintf("p99 %s · %s", formatQuantile(latencies, 0.99), formatQuantity(latencies.getCount(), "transfer"))
		if age := o.time.Sub(o.transfers.lastFinalityTime); age > latencyWindow {
			result.Detail += fmt.Sprintf(" %s ago", age.Round(time.Second))
		}
	}
	finalizedCount := o.transfers.finalizedCount
	if untimedCount := finalizedCount - min(finalizedCount, o.transfers.latencies.getCount()); untimedCount > finalizedCount/untimedShareDivisor {
		result.Detail += " · " + formatCount(untimedCount) + " not timed"
	}
	return result
}

// formatQuantile gives a bucket's bound, since an interpolated value could be far below the true one.
func formatQuantile(latencies histogram, quantile float64) string {
	lowerSeconds, upperSeconds := latencies.getQuantileBounds(quantile)
	if math.IsInf(upperSeconds, 1) {
		return fmt.Sprintf("> %g s", lowerSeconds)
	}
	return fmt.Sprintf("≤ %g s", upperSeconds)
}

func buildPendingFigure(o *observation) figure {
	result := figure{ID: "pending", Label: "Pending transfers", Value: missingValue}
	if o.transfers.nodeCount > 0 {
		result.Value, result.Detail = formatCount(o.transfers.pendingCount), "at "+formatQuantity(o.transfers.nodeCount, "node")
	}
	if o.head == nil || o.finalized == nil {
		return result
	}
	if transferCount, isComplete := o.tree.countTransfersAfter(o.head.Head, o.finalized.Finalized.Header.Position); transferCount > 0 {
		quantity := formatCount(transferCount)
		if !isComplete {
			quantity = "at least " + quantity
		}
		result.Detail += " · " + quantity + " more in unfinalized blocks"
	}
	return result
}

func buildFullBlocksFigure(o *observation, use blockUse) figure {
	result := figure{ID: "full", Label: "Full blocks", Value: missingValue}
	if o.core != nil && use.slotCount > 0 {
		result.Value, result.Unit = formatCount(use.fullCount), "in "+formatQuantity(use.slotCount, "slot")
		result.Detail = "limit " + formatQuantity(o.core.GetBlockLimit(o.network.Config), "transfer") + " a slot"
	}
	if use.isBacklogged {
		result.Level = levelWarning
	}
	return result
}
