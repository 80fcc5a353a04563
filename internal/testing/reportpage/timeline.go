package reportpage

import (
	"bytes"
	"fmt"
	"math"

	"puddlewick.example/puddlewick/internal/testing/checker"
	"puddlewick.example/puddlewick/internal/testing/recording"
)

// formatMilliseconds returns an empty cell for a time that was not observed.
func formatMilliseconds(value checker.Number) string {
	if !value.IsFinite() {
		return ""
	}
	return checker.Number(math.Round(float64(value))).String()
}

// formatNode returns the cells of a node's index and client, which are empty for -1.
func formatNode(recorded *recording.History, node int) string {
	if node < 0 {
		return ","
	}
	return fmt.Sprintf("%d,%s", node, recorded.Manifest.Nodes[node].Client)
}

// formatSegment returns the cells from slot to proposer_client, which are empty for nil.
func formatSegment(recorded *recording.History, segment *checker.SegmentTimeline) string {
	if segment == nil {
		return ",,,,"
	}
	return fmt.Sprintf("%d,%d,%d,%s", segment.Slot, segment.View, segment.Number, formatNode(recorded, segment.ProposerNode))
}

func renderSegments(recorded *recording.History, result *checker.Result) []byte {
	table := bytes.NewBufferString("slot,view,number,proposer_node,proposer_client,transfer_count")
	for _, stage := range checker.GetStageNames() {
		fmt.Fprintf(table, ",%s_ms", stage)
	}
	for _, segment := range result.Segments {
		fmt.Fprintf(table, "\n%s,%d", formatSegment(recorded, &segment), segment.TransferCount)
		for _, offsetMs := range segment.StageMs {
			fmt.Fprintf(table, ",%s", formatMilliseconds(offsetMs))
		}
	}
	return append(table.Bytes(), '\n')
}

func renderSlowTransfers(recorded *recording.History, result *checker.Result) []byte {
	table := bytes.NewBufferString("due_slot,due_offset_ms,acknowledged_ms,signed_ms,proved_ms,omitting_segment_count," +
		"member,node,client,slot,view,number,proposer_node,proposer_client,id\n")
	for _, transfer := range result.SlowTransfers {
		fmt.Fprintf(table, "%d,%d,%s,%s,%s,%d,%d,%s,%s,%s\n", transfer.Slot, transfer.OffsetInSlotMs,
			formatMilliseconds(transfer.AcknowledgedMs), formatMilliseconds(transfer.SignedMs), formatMilliseconds(transfer.ProvedMs),
			transfer.OmittingSegmentCount, transfer.Member, formatNode(recorded, transfer.Node), formatSegment(recorded, transfer.Segment), transfer.ID)
	}
	return table.Bytes()
}
