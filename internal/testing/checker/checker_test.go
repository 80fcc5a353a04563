package checker

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

func TestRealHistoryPassesAndExercisesEverything(t *testing.T) {
	result := loadFixture(t).checkHistory()
	for _, check := range result.Checks {
		if check.ViolationCount > 0 || !check.IsExercised || check.ObservationCount == 0 {
			t.Errorf("check=%+v, expected it to be exercised without a violation", check)
		}
	}
	counts := result.Transfers
	if !result.IsPassed || counts.Settled == 0 || counts.Rejected == 0 || counts.Settled+counts.Rejected != counts.Submitted {
		t.Errorf("passed=%t transfers=%+v, expected only settled and rejected transfers", result.IsPassed, counts)
	}
	if len(result.JoinSeconds) != 1 || !result.JoinSeconds[0].IsFinite() || len(result.Stalls) != 1 ||
		!result.Stalls[0].ResumeSlots.IsFinite() || len(result.Clients) < 2 {
		t.Errorf("join_seconds=%v stalls=%v client_count=%d, expected one join, one stall and several clients",
			result.JoinSeconds, result.Stalls, len(result.Clients))
	}
}

func TestPromiseIsNotExercisedWithoutItsFault(t *testing.T) {
	f := loadFixture(t)
	f.Manifest.Faults = slices.DeleteFunc(f.Manifest.Faults, func(fault recording.Fault) bool {
		return fault.Action == recording.Partition || fault.Action == recording.Kill
	})
	if exercised := f.checkHistory().Exercised; exercised[P5] || exercised[P3] || !exercised[P1] {
		t.Errorf("exercised=%v, expected P1 but neither P3 nor P5", exercised)
	}
}

func markSyncing(probe *recording.Event) {
	probe.State, probe.HeadStatus, probe.Slot, probe.Root, probe.IsFinalized = recording.StateSyncing, http.StatusServiceUnavailable, 0, types.Root{}, false
}

func TestPlantedViolationIsCaught(t *testing.T) {
	for _, test := range []struct {
		name, check, message string
		plant                func(*fixture)
	}{
		{"another block is finalized", P1, "not on the finalized chain", func(f *fixture) { f.findEvent(recording.KindFinalized, steadyNode, 10).Root[0]++ }},
		{"a restart forgets finality", P1, "FC-FINAL-3", func(f *fixture) { f.findProbe(recording.StateReady, killedNode, 11).FinalizedSlot = 0 }},
		{"an undeclared wipe", P1, "FC-FINAL-3", func(f *fixture) {
			f.findProbe(recording.StateReady, wipedNode, 17).FinalizedSlot = 0
			f.Manifest.Faults = slices.DeleteFunc(f.Manifest.Faults, func(fault recording.Fault) bool { return fault.Action == recording.Wipe })
		}},
		{"a finalized event goes back", P1, "FC-FINAL-3", func(f *fixture) {
			old, event := f.findEvent(recording.KindFinalized, steadyNode, 5), f.findEvent(recording.KindFinalized, steadyNode, 44)
			event.Slot, event.Root, event.StateRoot = old.Slot, old.Root, old.StateRoot
		}},
		{"a node ends behind", P1, "ends with finalized_slot=0", func(f *fixture) {
			f.editProbes(steadyNode, 46, 1000, func(probe *recording.Event) { probe.FinalizedSlot = 0 })
		}},

		{"a checkpoint has another state root", P2, "FC-FINAL-4", func(f *fixture) { f.findEvent(recording.KindCheckpoint, steadyNode, 10).StateRoot[0]++ }},
		{"a checkpoint has another epoch", P2, "FC-FINAL-4", func(f *fixture) { f.findEvent(recording.KindCheckpoint, steadyNode, 10).Epoch-- }},
		{"a head has another state root", P2, "in a head", func(f *fixture) { f.findEvent(recording.KindHead, steadyNode, 10).StateRoot[0]++ }},
		{"a state has other bytes", P2, "sha256", func(f *fixture) { f.findEvent(recording.KindStateDigest, steadyNode, 10).Digest[0]++ }},
		{"the final state differs", P2, "the final state has root", func(f *fixture) { f.FinalState.Accounts[0].Nonce++ }},

		{"two votes for a slot", P3, "two votes", func(f *fixture) {
			second := *f.findVote(10)
			second.Vote = &types.Vote{Data: second.Vote.Data, Commit: !second.Vote.Commit}
			f.Signatures = append(f.Signatures, second)
		}},
		{"two blocks for a slot", P3, "two blocks", func(f *fixture) {
			second := *findFirst(f, f.Signatures, func(signature recording.Signature) bool { return signature.Header != nil && signature.GetSlot() < 20 })
			second.Header = ssz.Clone(second.Header)
			second.Header.BodyRoot[0]++
			f.Signatures = append(f.Signatures, second)
		}},
		{"a vote below the lock", P3, "SIGNER-VOTE-1", func(f *fixture) { f.findVote(12).Vote.Data.Source.Position = types.NewPlainPosition(1) }},
		{"a commit after a vote on another branch", P3, "SIGNER-VOTE-2", func(f *fixture) {
			earlier := f.findVote(24)
			earlier.Vote.Data.BlockRoot[0]++
			f.findVote(earlier.GetSlot() + 1).Vote.Commit = true
		}},
		{"a real equivocation without its fault", P3, "is convicted", func(f *fixture) {
			f.Manifest.Faults = slices.DeleteFunc(f.Manifest.Faults, func(fault recording.Fault) bool { return fault.Action == recording.Equivocate })
		}},

		{"a syncing node serves the head", P4, "API-READY-1", func(f *fixture) { f.findProbe(recording.StateReady, steadyNode, 10).State = recording.StateSyncing }},
		{"a syncing node subscribes", P4, "SYNC-STATE-1", func(f *fixture) {
			f.editProbes(joinerNode, 18, 20, func(probe *recording.Event) { markSyncing(probe); probe.SubscriptionCount = 3 })
		}},
		{"a syncing node serves a signer", P4, "SERVE-1", func(f *fixture) { f.editProbes(steadyNode, 10, 18, markSyncing) }},
		{"a joiner is ready with an old head", P4, "SYNC-READY-2", func(f *fixture) {
			old, first := f.findEvent(recording.KindHead, steadyNode, 5), f.findProbe(recording.StateReady, joinerNode, 0)
			first.Slot, first.Root, first.StateRoot = old.Slot, old.Root, old.StateRoot
		}},
		{"a joiner is ready with an old head during a delay", P4, "SYNC-READY-2", func(f *fixture) {
			f.Manifest.Faults = append(f.Manifest.Faults, recording.Fault{Action: recording.Delay, PeerDelayMs: 60_000})
			old, first := f.findEvent(recording.KindHead, steadyNode, 10), f.findProbe(recording.StateReady, joinerNode, 0)
			first.Slot, first.Root, first.StateRoot = old.Slot, old.Root, old.StateRoot
		}},
		{"a ready node serves a head below its finalized block", P4, "its own finalized_slot", func(f *fixture) {
			old := f.findEvent(recording.KindHead, steadyNode, 1)
			f.editProbes(steadyNode, 38, 48, func(probe *recording.Event) {
				probe.Slot, probe.Root, probe.StateRoot = old.Slot, old.Root, old.StateRoot
			})
		}},
		{"a ready node stops following the chain", P4, "SYNC-RETURN-1", func(f *fixture) { f.freezeChain(steadyNode, 4, 20) }},
		{"a signer uses another member's node", P4, "SIGNER-NODES-1", func(f *fixture) { f.Manifest.Nodes[steadyNode].SignerNodes = []int{steadyNode} }},
		{"a joiner is ready without a checkpoint", P4, "SYNC-FETCH-1", func(f *fixture) { f.findProbe(recording.StateReady, joinerNode, 0).FinalizedSlot = 0 }},

		{"a head is labeled finalized", P5, "before two thirds", func(f *fixture) {
			findFirst(f, f.Events, func(event recording.Event) bool {
				return event.Kind == recording.KindProbe && event.Slot >= 12 && event.TimeMs < f.getTime(event.Slot+1)
			}).IsFinalized = true
		}},
		{"a bank gets a result early", P5, "before two thirds", func(f *fixture) {
			f.editAnswer("settled", func(answer *recording.Answer) { answer.TimeMs = f.getTime(answer.BlockSlot) })
		}},
		{"a pending transfer is labeled finalized", P5, "STATUS-1", func(f *fixture) {
			f.editAnswer("pending", func(answer *recording.Answer) { answer.IsFinalized = true })
		}},
		{"finality goes on without the signers' nodes", P5, "has been unreachable", func(f *fixture) {
			for index := range f.Manifest.Nodes {
				f.Manifest.Nodes[index].SignerNodes = []int{bankNode, bankNode + 1}
			}
			f.addFault(recording.Kill, bankNode, 10, 20)
		}},
		{"finality goes on in a partition", P5, "has been unreachable", func(f *fixture) {
			findFirst(f, f.Manifest.Faults, func(fault recording.Fault) bool { return fault.Action == recording.Partition }).StartMs = f.getTime(12)
		}},

		{"two results", Transfers, "STATUS-1", func(f *fixture) {
			f.editAnswer("rejected", func(answer *recording.Answer) { answer.Status = "settled" })
		}},
		{"a result in another block", Transfers, "STATUS-1", func(f *fixture) { f.editAnswer("settled", func(answer *recording.Answer) { answer.BlockSlot++ }) }},
		{"an inclusion in no block", Transfers, "nobody signed", func(f *fixture) {
			f.editAnswer("pending", func(answer *recording.Answer) { answer.Status = "included" })
		}},
		{"settled, then pending", Transfers, "with pending, expected the final result", func(f *fixture) {
			f.appendAnswerAfter("settled", 5000, recording.Answer{Status: "pending"})
		}},
		{"settled, then not found", Transfers, "with transfer_not_found, expected the final result", func(f *fixture) {
			f.appendAnswerAfter("settled", 5000, recording.Answer{Error: "transfer_not_found"})
		}},
		{"settled, then syncing", Transfers, "with syncing, expected the final result", func(f *fixture) {
			f.appendAnswerAfter("settled", 5000, recording.Answer{Error: "syncing"})
		}},
		{"settled, then unavailable on an archive node", Transfers, "retain_epochs=0", func(f *fixture) {
			f.appendAnswerAfter("settled", 5000, recording.Answer{Error: "history_unavailable"})
		}},
		{"settled, then unavailable within the retention", Transfers, "retain_epochs=8", func(f *fixture) {
			f.Manifest.Nodes[bankNode].RetainEpochs = 8
			f.appendAnswerAfter("settled", 5000, recording.Answer{Error: "history_unavailable"})
		}},
		{"acknowledged, then not found without a restart", Transfers, "HOLD-2", func(f *fixture) {
			f.appendAnswerAfter("pending", 900, recording.Answer{Error: "transfer_not_found"})
		}},
		{"an inclusion in a block without the transfer", Transfers, "does not include it", func(f *fixture) {
			head := f.findEvent(recording.KindHead, steadyNode, 12)
			f.appendAnswerAfter("pending", 1, recording.Answer{Status: "included", BlockSlot: head.Slot, BlockRoot: head.Root})
		}},
		{"no result", Transfers, "has no final result", func(f *fixture) {
			f.editAnswers(func(answers []recording.Answer) []recording.Answer {
				id := answers[0].ID
				return slices.DeleteFunc(answers, func(answer recording.Answer) bool { return answer.ID == id && answer.IsFinalized })
			})
		}},
		{"a valid transfer is refused", Transfers, "refuses the valid transfer", func(f *fixture) {
			f.editAnswer("pending", func(answer *recording.Answer) { answer.Status, answer.Error = "", "nonce_reused" })
		}},
		{"a crash loses an acknowledged transfer", Transfers, "HOLD-2", func(f *fixture) {
			f.editAnswers(func(answers []recording.Answer) []recording.Answer {
				held := *findFirst(f, answers, func(answer recording.Answer) bool { return answer.Node == killedNode && answer.Status == "pending" })
				return append(answers, held, recording.Answer{ID: held.ID, Node: killedNode, TimeMs: f.getTime(13), Error: "transfer_not_found"})
			})
		}},
		{"a transfer that nobody submitted", Transfers, "no bank submitted", func(f *fixture) {
			f.editSubmissions(func(submissions []recording.Submission) []recording.Submission { return submissions[1:] })
		}},
		{"another amount is paid", Transfers, "expected one inclusion", func(f *fixture) {
			f.editSubmissions(func(submissions []recording.Submission) []recording.Submission {
				submissions[0].Amount++
				return submissions
			})
		}},
		{"two rows become one transfer", Transfers, "the same id", func(f *fixture) {
			f.editSubmissions(func(submissions []recording.Submission) []recording.Submission {
				return append(submissions, submissions[0])
			})
		}},

		{"money is created", Conservation, "add up to", func(f *fixture) { f.FinalState.Accounts[0].Balance++ }},
		{"money is moved", Conservation, "account=1 has balance", func(f *fixture) { f.FinalState.Accounts[0].Balance++; f.FinalState.Accounts[1].Balance-- }},

		{"a finalized block has a wrong result", Replay, "STF-", func(f *fixture) {
			readBlock := f.ReadBlock
			f.ReadBlock = func(root types.Root) (*types.SignedBlock, error) {
				block, err := readBlock(root)
				if err == nil && len(block.Body.Results) > 0 {
					block.Body.Results[0] = types.ResultExpired
				}
				return block, err
			}
		}},
		{"a proof has a wrong signature", Replay, "PROOF-7", func(f *fixture) {
			event, record := f.findEvent(recording.KindRecord, steadyNode, 10), new(types.FinalizedRecord)
			f.requireNoError(ssz.Unmarshal(event.Data, record))
			record.Proof.Data.Position = types.NewPlainPosition(record.Proof.Data.Position.GetSlot() + 1)
			event.Data = ssz.MarshalUnchecked(record)
		}},

		{"a node panics", Processes, "exit_code=2", func(f *fixture) {
			*f.findEvent(recording.KindUsage, steadyNode, 10) = recording.Event{Kind: recording.KindExit, Node: steadyNode, ExitCode: 2}
		}},
		{"a node never recovers", Processes, "ends with state=syncing", func(f *fixture) { f.editProbes(joinerNode, 40, 1000, markSyncing) }},

		{"too few blocks", Expectations, "block_share", func(f *fixture) {
			f.Manifest.Expectations = []recording.Expectation{{Measure: "block_share", IsMinimum: true, Limit: 0.99}}
		}},
		{"finality must stop but does not", Expectations, "finalized_blocks", func(f *fixture) {
			f.Manifest.Expectations = []recording.Expectation{{Measure: "finalized_blocks", FromSlot: 12, ToSlot: 20}}
		}},
		{"finality must not stop but does", Expectations, "finality_delay_slots", func(f *fixture) {
			f.Manifest.Expectations = []recording.Expectation{{Measure: "finality_delay_slots", Limit: 5}}
		}},
		{"nothing to measure", Expectations, "not measured", func(f *fixture) {
			f.Manifest.Expectations = []recording.Expectation{{Measure: "join_seconds", Limit: 1000, FromSlot: 30}}
		}},

		{"an interrupted run", Recording, "is_complete=false", func(f *fixture) { f.Manifest.IsComplete = false }},
		{"a missing event", Recording, "event_count", func(f *fixture) { f.Events = f.Events[1:] }},
		{"a missing answer", Recording, "answer_count", func(f *fixture) { f.Manifest.AnswerCount++ }},
		{"a row that was never sent", Recording, "row_count", func(f *fixture) { f.Manifest.RowCount++ }},
		{"an unobserved node", Recording, "was not probed", func(f *fixture) {
			f.deleteEvents(func(event recording.Event) bool { return event.Node == steadyNode && event.TimeMs > f.getTime(10) })
		}},
		{"missing checkpoints", Recording, "the last checkpoint", func(f *fixture) {
			f.deleteEvents(func(event recording.Event) bool {
				return event.Node == steadyNode && event.Kind == recording.KindCheckpoint
			})
		}},
		{"no finalized record", Recording, "records reach position=0", func(f *fixture) {
			f.deleteEvents(func(event recording.Event) bool { return event.Kind == recording.KindRecord })
		}},
		{"no finalized record for the last blocks", Recording, "records reach", func(f *fixture) {
			f.deleteEvents(func(event recording.Event) bool {
				return event.Kind == recording.KindRecord && event.TimeMs > f.getTime(40)
			})
		}},
		{"a missing block", Recording, "is missing", func(f *fixture) { delete(f.Headers, f.findEvent(recording.KindFinalized, steadyNode, 10).Root) }},
		{"a forged log entry", Recording, "does not verify", func(f *fixture) { f.findVote(10).Signature = f.findVote(12).Signature }},
		{"a missing signature log", Recording, "in no signature log", func(f *fixture) {
			f.requireNoError(os.Remove(filepath.Join(recording.GetSignatureDirectory(f.directory), "node-4.jsonl")))
			f.reloadHistory()
		}},
		{"a truncated file", Recording, "answers.jsonl.gz", func(f *fixture) { f.requireNoError(os.Truncate(filepath.Join(f.directory, "answers.jsonl.gz"), 500)) }},
		{"a missing final state", Recording, "final_state.ssz", func(f *fixture) {
			f.requireNoError(os.Remove(filepath.Join(f.directory, "final_state.ssz")))
			f.reloadHistory()
		}},
	} {
		t.Run(test.check+"/"+test.name, func(t *testing.T) {
			t.Parallel()
			f := loadFixture(t)
			test.plant(f)
			result := f.checkHistory()
			violations := strings.Join(result.GetCheck(test.check).Violations, "\n")
			if !strings.Contains(violations, test.message) || result.IsPassed {
				t.Errorf("passed=%t violations=%q, expected one with %q", result.IsPassed, violations, test.message)
			}
			for promise, isHeld := range result.Promises {
				if isHeld && (promise == test.check || test.check == Recording) {
					t.Errorf("promises[%s]=true, expected false", promise)
				}
			}
		})
	}
}

func TestPermittedAnswerIsNoViolation(t *testing.T) {
	for _, test := range []struct {
		name, check string
		edit        func(*fixture)
	}{
		{"a slow query that was sent before finality", Transfers, func(f *fixture) {
			f.appendAnswerAfter("settled", 5000, recording.Answer{Status: "pending", StartMs: -500})
		}},
		{"a query that overtook the submission", Transfers, func(f *fixture) {
			f.appendAnswerAfter("pending", 900, recording.Answer{Error: "transfer_not_found", StartMs: -1})
		}},
		{"not found after a wipe", Transfers, func(f *fixture) {
			f.addFault(recording.Wipe, bankNode, 6, 20)
			f.appendAnswerAfter("settled", 5000, recording.Answer{Error: "transfer_not_found"})
		}},
		{"a pruned block", Transfers, func(f *fixture) {
			f.Manifest.Nodes[bankNode].RetainEpochs = 2
			f.appendAnswerAfter("settled", 10_000, recording.Answer{Error: "history_unavailable"})
		}},
		{"a block that a checkpoint sync skipped", Transfers, func(f *fixture) {
			f.addFault(recording.Pause, bankNode, 6, 8)
			f.appendAnswerAfter("settled", 10_000, recording.Answer{Error: "history_unavailable"})
		}},
		{"an old head in a partition", P4, func(f *fixture) {
			f.addFault(recording.Partition, steadyNode, 4, 20)
			f.freezeChain(steadyNode, 4, 20)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f := loadFixture(t)
			test.edit(f)
			if check := f.checkHistory().GetCheck(test.check); check.ViolationCount > 0 {
				t.Errorf("violations=%q, expected none", check.Violations)
			}
		})
	}
}

func TestExitDuringStartUpCountsInTheFirstSlot(t *testing.T) {
	f := loadFixture(t)
	*f.findEvent(recording.KindUsage, steadyNode, 10) = recording.Event{Kind: recording.KindExit, Node: steadyNode, TimeMs: f.getTime(0) - 1000, IsExpected: true}
	f.Manifest.Expectations = []recording.Expectation{{Measure: "exits", IsMinimum: true, Limit: 1}, {Measure: "exits", FromSlot: 2}}
	if result := f.checkHistory(); !result.IsPassed {
		t.Errorf("expectations=%+v, expected one exit from slot 1 and none from slot 2", result.Expectations)
	}
}
