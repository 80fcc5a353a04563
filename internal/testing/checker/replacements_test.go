package checker

import (
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/types"
)

// newUpgradeAudit returns an audit of a chain whose first version 3 block has height 2, and was finalized at time_ms=2000.
func newUpgradeAudit() *audit {
	a := newSegmentAudit(types.NewPlainPosition(1), types.NewSegmentPosition(2, 0, 1))
	a.Genesis, a.finalityTimes[2] = &types.Genesis{}, 2000
	return a
}

func TestRowIsReplacedOnlyInAnUpgradeAndHasOneResult(t *testing.T) {
	first := recording.Submission{ID: types.Transfer{}.ID(), Amount: 5, Row: 1}
	replacement := recording.Submission{ID: types.Transfer{Nonce: 1}.ID(), Amount: 5, Row: 1}
	otherAmount := recording.Submission{ID: replacement.ID, Amount: 6, Row: 1}
	for name, test := range map[string]struct {
		submissions  []recording.Submission
		edit         func(*audit)
		expectedText string
	}{
		"a replacement":            {[]recording.Submission{first, replacement}, func(*audit) {}, ""},
		"a return to the first":    {[]recording.Submission{first, replacement, first}, func(*audit) {}, ""},
		"a repetition, no upgrade": {[]recording.Submission{first, first}, func(a *audit) { a.finalized = a.finalized[:2] }, "without an upgrade"},
		"another amount":           {[]recording.Submission{first, otherAmount}, func(*audit) {}, "expected the same sender, recipient and amount"},
		"two decisions":            {[]recording.Submission{first, replacement}, func(a *audit) { a.transfers[1].height = 2 }, "expected one final result"},
		"no upgrade":               {[]recording.Submission{first, replacement}, func(a *audit) { a.finalized = a.finalized[:2] }, "without an upgrade"},
		"a version 3 genesis": {[]recording.Submission{first, replacement},
			func(a *audit) { a.Genesis.SetProtocolVersion(types.Version3) }, "without an upgrade"},
	} {
		a := newUpgradeAudit()
		a.Submissions = func(yield func(recording.Submission, error) bool) {
			for _, submission := range test.submissions {
				yield(submission, nil)
			}
		}
		a.readSubmissions()
		a.transfers[0].height = 1
		test.edit(a)
		a.checkRepeatedSubmissions()
		a.removeReplacedTransfers()
		if violations := strings.Join(a.result.GetCheck(Transfers).Violations, ""); (violations == "") != (test.expectedText == "") ||
			!strings.Contains(violations, test.expectedText) || len(a.transfers) != 1 {
			t.Errorf("%s: violations=%q transfer_count=%d, expected %q and 1", name, violations, len(a.transfers), test.expectedText)
		}
	}
}

func TestReplacementFailsARunThatEndsInVersion2(t *testing.T) {
	f := loadArchive(t, "testdata/upgrade.zip")
	editRecords(f, &f.Submissions, func(submissions []recording.Submission) []recording.Submission {
		submissions[0].Row = 1
		replaced := submissions[0]
		replaced.ID = types.Transfer{Sender: replaced.ID.Sender()}.ID()
		return append(submissions, replaced)
	})
	if violations := f.checkHistory().GetCheck(Transfers).Violations; len(violations) != 1 || !strings.Contains(violations[0], "without an upgrade") {
		t.Errorf("violations=%q, expected one for the replacement", violations)
	}
}

func TestNonceConflictIsExcusedOnlyAfterTheUpgrade(t *testing.T) {
	a := newUpgradeAudit()
	a.forkedSenders = map[uint64]bool{0: true}
	for timeMs, expected := range map[int64]bool{1500: false, 2500: true} {
		if isExcused := a.isExpectedConflict(&transfer{}, recording.Answer{Error: "nonce_conflict", TimeMs: timeMs}); isExcused != expected {
			t.Errorf("time_ms=%d: is_excused=%t, expected %t", timeMs, isExcused, expected)
		}
	}
}

func TestOnlyANodeThatLagsInAnUpgradeMayRefuseAWriter(t *testing.T) {
	a := newUpgradeAudit()
	a.nodeClaims = [][]nodeClaim{{{timeMs: 1000, height: 1}, {timeMs: 3000, height: 2}}}
	for timeMs, expected := range map[int64]bool{1500: false, 2500: true, 4000: false} {
		if isExcused := a.isRefusedBeforeUpgrade(recording.Answer{Error: "unknown_sender", StartMs: timeMs, TimeMs: timeMs}); isExcused != expected {
			t.Errorf("time_ms=%d: is_excused=%t, expected %t", timeMs, isExcused, expected)
		}
	}
}
