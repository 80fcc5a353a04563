package checker

import (
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/types"
)

func TestRowWithAReplacedTransferHasOneResult(t *testing.T) {
	for expectedText, edit := range map[string]func([]recording.Submission) []recording.Submission{
		"": func(submissions []recording.Submission) []recording.Submission {
			replaced := submissions[0]
			replaced.ID = types.Transfer{Sender: replaced.ID.Sender()}.ID()
			return append([]recording.Submission{submissions[0], replaced}, submissions...)
		},
		"expected one final result": func(submissions []recording.Submission) []recording.Submission {
			submissions[1].Row = submissions[0].Row
			return submissions
		},
	} {
		f := loadArchive(t, "testdata/upgrade.zip")
		editRecords(f, &f.Submissions, func(submissions []recording.Submission) []recording.Submission {
			submissions[0].Row = 1
			return edit(submissions)
		})
		result := f.check()
		if violations := strings.Join(result.GetCheck(Transfers).Violations, ""); result.IsPassed != (expectedText == "") ||
			!strings.Contains(violations, expectedText) {
			t.Errorf("passed=%t violations=%q, expected %q", result.IsPassed, violations, expectedText)
		}
	}
}

func TestOnlyANodeThatLagsInAnUpgradeMayRefuseAWriter(t *testing.T) {
	a := newSegmentAudit(types.NewPlainPosition(1), types.NewSegmentPosition(2, 0, 1))
	a.Genesis, a.finalityTimes[2] = &types.Genesis{}, 2000
	a.nodeClaims = [][]nodeClaim{{{timeMs: 1000, height: 1}, {timeMs: 3000, height: 2}}}
	for timeMs, expected := range map[int64]bool{1500: false, 2500: true, 4000: false} {
		if isExcused := a.isRefusedBeforeUpgrade(recording.Answer{Error: "unknown_sender", StartMs: timeMs, TimeMs: timeMs}); isExcused != expected {
			t.Errorf("time_ms=%d: is_excused=%t, expected %t", timeMs, isExcused, expected)
		}
	}
}
