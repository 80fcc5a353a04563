package checker

import (
	"math"
	"testing"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/internal/testing/traffic"
)

func TestTimelinesAgreeWithTheRecording(t *testing.T) {
	f := loadArchive(t, "testdata/upgrade.zip")
	result := f.checkHistory()
	transferCount, certifiedCount := 0, 0
	for _, segment := range result.Segments {
		transferCount += segment.TransferCount
		stageMs := segment.StageMs
		if !(0 <= stageMs[StageSigned] && stageMs[StageSigned] <= stageMs[StageImported] && stageMs[StageImported] <= stageMs[StageFinalized]) {
			t.Errorf("slot=%d has stage_ms=%v, expected signed, imported and finalized in that order", segment.Slot, stageMs)
		}
		if stageMs[StageCertified].IsFinite() {
			certifiedCount++
			if !(stageMs[StageVoted] <= stageMs[StageCertified] && stageMs[StageCertified] <= stageMs[StageFinalized]) {
				t.Errorf("slot=%d has stage_ms=%v, expected voted, certified and finalized in that order", segment.Slot, stageMs)
			}
		}
	}
	if transferCount != result.Transfers.Submitted || certifiedCount == 0 {
		t.Errorf("transfer_count=%d and certified_count=%d, expected %d and at least 1", transferCount, certifiedCount, result.Transfers.Submitted)
	}
	slowest := result.SlowTransfers[0]
	dueMs := f.getTime(slowest.Slot) + slowest.OffsetInSlotMs
	signedMs := Number(f.getTime(slowest.Segment.Slot)-dueMs) + slowest.Segment.StageMs[StageSigned]
	if math.Abs(float64(slowest.ProvedMs-1000*result.FinalityLatency.Max)) > 0.5 || slowest.SignedMs != signedMs {
		t.Errorf("slowest transfer=%+v, expected proved_ms=%v and signed_ms=%v", slowest, 1000*result.FinalityLatency.Max, signedMs)
	}
}

func TestFinalityDuringBulkLeavesOutOnlyTheFileAndOtherPeriods(t *testing.T) {
	a := loadFixture(t).newBulkAudit()
	if seconds := a.measureFinalityDuringBulk(window{interval: interval{0, never}}); seconds != 2 {
		t.Errorf("finality_during_bulk_p99_seconds=%v, expected 2", seconds)
	}
}

// newBulkAudit returns an audit with a file's row and three other transfers, all of one member.
func (f *fixture) newBulkAudit() *audit {
	newTransfer := func(phase traffic.Phase, intendedMs, finalMs int64) transfer {
		return transfer{Submission: recording.Submission{Phase: phase, IntendedMs: intendedMs}, includedMs: finalMs, finalMs: finalMs}
	}
	return &audit{lastState: f.FinalState, transfers: []transfer{
		newTransfer(traffic.PhaseSteady, 0, 7000), newTransfer(traffic.PhaseBulk, 1000, 9000),
		newTransfer(traffic.PhaseSteady, 2000, 4000), newTransfer(traffic.PhaseSteady, 9500, 15_000),
	}}
}
