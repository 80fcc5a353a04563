package syncer

import (
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestMonitorReportsOnlyATargetThatIsMissedForFourSlots(t *testing.T) {
	head := &types.BlockHeader{Position: types.NewSegmentPosition(12, 0, 2), JustifiedPosition: types.NewPlainPosition(10)}
	for name, test := range map[string]struct {
		target   Target
		isInTree bool
		// missedSlot is the first slot with a missed target, or 0.
		missedSlot int
	}{
		"old head":              {},
		"behind a proof":        {target: Target{Kind: TargetEpochProof, Position: types.NewPlainPosition(11)}, missedSlot: 4},
		"behind a block proof":  {target: Target{Kind: TargetBlockProof, Position: types.NewPlainPosition(1)}, missedSlot: 4},
		"reached a proof":       {target: Target{Kind: TargetEpochProof, Position: types.NewPlainPosition(10)}},
		"behind a plain slot":   {target: Target{Kind: TargetCertificate, Position: types.NewPlainPosition(13)}, missedSlot: 4},
		"behind a segment":      {target: Target{Kind: TargetCertificate, Position: types.NewSegmentPosition(12, 0, 3)}, missedSlot: 4},
		"certified side branch": {target: Target{Kind: TargetCertificate, Position: types.NewPlainPosition(13)}, isInTree: true},
	} {
		monitor, start, actual := Monitor{SlotDuration: time.Second}, time.Unix(1, 0), 0
		monitor.AddTarget(test.target, start)
		monitor.DropImportedTargets(func(types.Root) bool { return test.isInTree })
		for slot := 1; slot <= 10 && actual == 0; slot++ {
			if hasMissed, _ := monitor.ExpireTargets(head, types.Position{}, start.Add(time.Duration(slot)*time.Second)); hasMissed {
				actual = slot
			}
		}
		if actual != test.missedSlot {
			t.Errorf("%s: missed in slot=%d, expected %d", name, actual, test.missedSlot)
		}
	}
}
