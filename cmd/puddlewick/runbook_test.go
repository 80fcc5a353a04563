package main

import (
	"encoding/json"
	"os"
	"regexp"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// An operator who compares a field that two segments share would restart the network without a settled payment.
func TestOutageRunbookComparesFieldsThatDistinguishSegments(t *testing.T) {
	manual, err := os.ReadFile("../../docs/operator/runbooks.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(manual), "## An outage with lost disks\n")
	section, _, _ = strings.Cut(section, "\n## ")
	getFields := func(position types.Position) (fields map[string]any) {
		slot := position.GetSlot()
		for _, answer := range []any{
			sdk.SyncStatus{HeadSlot: slot, HeadPosition: position, FinalizedSlot: slot, FinalizedPosition: position},
			sdk.TransferStatus{BlockSlot: slot, BlockPosition: position},
		} {
			encoded, err := json.Marshal(answer)
			if err == nil {
				err = json.Unmarshal(encoded, &fields)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		return fields
	}
	earlier, later := getFields(types.NewSegmentPosition(9, 0, 1)), getFields(types.NewSegmentPosition(9, 0, 2))
	for _, subject := range []string{"head", "finalized", "block"} {
		match := regexp.MustCompile("`(" + subject + "_[a-z]+)`").FindStringSubmatch(section)
		if match == nil || earlier[match[1]] == later[match[1]] {
			t.Errorf("the runbook compares field=%q for subject=%s, expected one that differs between two segments of a slot", match, subject)
		}
	}
}
