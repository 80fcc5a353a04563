package checker

import (
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// In testdata/upgrade.yaml, version 2 starts at slot 12, and member 1 lies.
const (
	version1Slot, version2Slot = 6, 15
	correctGroupID             = 0
	lyingNode                  = 1
)

func (f *fixture) findRoundVote(slot uint64, isFinalize bool) *recording.Signature {
	return findFirst(f, f.Signatures, func(signature recording.Signature) bool {
		return signature.Vote != nil && signature.GroupID == correctGroupID && signature.GetSlot() == slot && signature.IsFinalizeVote() == isFinalize
	})
}

func TestUpgradedHistoryPasses(t *testing.T) {
	t.Parallel()
	f := loadArchive(t, "testdata/upgrade.zip")
	// The partition lasts six slots, so subtracting an epoch of four instead of one slot would give under 4.
	f.Manifest.Expectations = append(f.Manifest.Expectations,
		recording.Expectation{Measure: "finality_delay_slots", IsMinimum: true, Limit: 4, FromSlot: 28, ToSlot: 33})
	for _, check := range f.checkHistory().Checks {
		if check.ViolationCount > 0 {
			t.Errorf("%s has violations=%q, expected none", check.Name, check.Violations)
		}
	}
}

func TestPlantedVersion2ViolationIsCaught(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		check, expectedText string
		plant               func(*fixture)
	}{
		{P3, "expected the finalize vote of a signed block", func(f *fixture) { f.findRoundVote(version2Slot, true).Vote.Commit = false }},
		{P3, "without a block vote", func(f *fixture) { f.findRoundVote(version2Slot, false).Vote.Data.BlockRoot[0] ^= 1 }},
		{P3, "in version 1", func(f *fixture) {
			planted := *f.findRoundVote(version1Slot, false)
			planted.Vote = new(types.FinalizeVote{Position: planted.GetPosition(),
				BlockRoot: planted.Vote.Data.BlockRoot, SetsRoot: planted.Vote.Data.SetsRoot}.Encode())
			f.Signatures = append(f.Signatures, planted)
		}},
		{P3, "SIGNER-LOCK-1", func(f *fixture) {
			f.findRoundVote(version2Slot+1, false).Vote.Data.Source.Position = types.NewPlainPosition(version2Slot - 1)
		}},
		{P3, "for another branch", func(f *fixture) {
			finalize, next := f.findRoundVote(version2Slot, true), f.findRoundVote(version2Slot+1, false)
			next.Vote.Data.Source.Position, next.Vote.Data.BlockRoot = types.NewPlainPosition(version2Slot-1), types.Root{1}
			*finalize, *next = *next, *finalize
		}},
		{P5, "before two thirds of the stake had signed", func(f *fixture) {
			f.Signatures = slices.DeleteFunc(f.Signatures, func(signature recording.Signature) bool {
				return signature.IsFinalizeVote() && signature.GetSlot() == version2Slot && signature.GroupID < 5
			})
		}},
		{Replay, "invalid finalized record", func(f *fixture) {
			event := findFirst(f, f.Events, func(event recording.Event) bool {
				return event.Kind == recording.KindRecord && event.TimeMs > f.getTime(version2Slot)
			})
			var record types.FinalizedRecord
			f.requireNoError(ssz.Unmarshal(event.Data, &record))
			record.Proof.Data.Source.Position = types.NewPlainPosition(record.Proof.Data.Source.Position.GetSlot() + 1)
			event.Data = ssz.MarshalUnchecked(&record)
		}},
		{Transfers, "API-FEED-1", func(f *fixture) { f.Manifest.Feeds[0].AddItem(types.Transfer{}, "settled", 1) }},
		{Transfers, "expected it near the last finalized", func(f *fixture) { f.Manifest.Feeds[0] = recording.Feed{} }},
		{Transfers, "STATUS-1", func(f *fixture) {
			answers := f.Answers
			f.Answers = func(yield func(recording.Answer, error) bool) {
				answers(func(answer recording.Answer, err error) bool {
					answer.IsProved = answer.IsProved || answer.Node%4 == lyingNode // The bank believes the forgeries.
					return yield(answer, err)
				})
			}
		}},
	} {
		t.Run(test.expectedText, func(t *testing.T) {
			t.Parallel()
			f := loadArchive(t, "testdata/upgrade.zip")
			test.plant(f)
			if violations := f.checkHistory().GetCheck(test.check).Violations; !strings.Contains(strings.Join(violations, "\n"), test.expectedText) {
				t.Errorf("%s has violations=%q, expected %q", test.check, violations, test.expectedText)
			}
		})
	}
}

// restrictSignerLies replaces the nodes of the lie_to_signers fault, which are 1, 5 and 9, one of each client.
func (f *fixture) restrictSignerLies(nodes ...int) {
	findFirst(f, f.Manifest.Faults, func(fault recording.Fault) bool { return fault.Action == recording.LieToSigners }).Nodes = nodes
}

func TestLiesExcuseVotesOnlyFromRequiredClients(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name                  string
		lyingNodes, cootNodes []int
		isViolationExpected   bool
	}{
		{"one of three clients", []int{1}, nil, true},
		{"two nodes of one of two clients", []int{1, 5}, []int{1, 5}, true},
		{"two of three clients", []int{1, 5}, nil, false},
		{"the only client", []int{1}, []int{1, 5, 9}, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f := loadArchive(t, "testdata/upgrade.zip")
			f.restrictSignerLies(test.lyingNodes...)
			for _, node := range test.cootNodes {
				f.Manifest.Nodes[node].Client = "coot"
			}
			for _, node := range test.lyingNodes {
				f.addFault(recording.LieToSigners, node, 1, 2)
			}
			finalize := *findFirst(f, f.Signatures, func(signature recording.Signature) bool {
				return signature.IsBlockVote() && signature.GroupID == lyingNode && signature.GetSlot() == version1Slot
			})
			finalize.Vote = new(types.FinalizeVote{Position: finalize.GetPosition(),
				BlockRoot: finalize.Vote.Data.BlockRoot, SetsRoot: finalize.Vote.Data.SetsRoot}.Encode())
			f.Signatures = append(f.Signatures, finalize)
			violations := strings.Join(f.checkHistory().GetCheck(P3).Violations, "\n")
			for _, text := range []string{"SIGNER-AGREE-1", "in version 1"} {
				if strings.Contains(violations, text) != test.isViolationExpected {
					t.Errorf("violations=%q, expected one with %q: %t", violations, text, test.isViolationExpected)
				}
			}
		})
	}
}
