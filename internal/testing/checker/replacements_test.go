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
		if violations := strings.Join(result.GetCheck(Transfers).Violations, ""); result.IsPassed != (expectedText == "") || !strings.Contains(violations, expectedText) {
			t.Errorf("passed=%t violations=%q, expected %q", result.IsPassed, violations, expectedText)
		}
	}
}
