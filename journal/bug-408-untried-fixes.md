# Bug 408: two fixes were never run against their failing cases

**Found by** a review of the journal (model-labelled). [The independent check](independent-check.md) had found two defects. Their fixes got unit tests, but its trials were not repeated.

Both trials now ran on the node programs, beside the conformance suite's scripted peer, once each. The programs from before the fixes have the older wire version, so the control is a build of coot with both fixes disabled.

| Trial | heron | coot | teal | Control |
|---|---|---|---|---|
| A pin whose epoch is not finalized: the log names it, the node stays syncing, and it becomes ready once the epoch is finalized | Passes | Passes | Passes | No log line names the pin |
| Four orphaned blocks in a stall: slots until `ancestors` no longer serves them | Still served after 139 | 112 | 66 | Still served after 139 |

Both fixes hold. heron deletes branches only above 64 of them, which NODE-STORE-4 allows.

**Tests.** The first trial is the conformance case `join/unfinalized_pin`. The second is no case, because the rule is optional; coot has `TestDeadBranchIsPrunedWithoutFinality`.

**The `member/*` cases** had never been seen to fail either. `TestCasesFailOnMutants` builds coot with a defect for each of the 18, and for `join/unfinalized_pin`, and expects the case to fail at the step that tests that defect. All 19 do. It runs with `-tags faults` and not in CI, because each mutant quotes a line of coot. heron and teal have no mutants.

Two first mutants survived, because coot has a second defence:

- In `member/quarter_of_the_stake` the node became ready, and went back to syncing in the same millisecond. The mutant now disables the condition that both steps share.
- In `member/silent_heads` a node that waits for every timeout passed half of its runs. We first blamed a checkpoint sync that ended the pass early. The cause was that two timeouts exclude the whole member (SYNC-ROUND-3), so the mutant now lacks that rule too. The case thus finds a node with both defects reliably, and `member/slow_frames` finds the first alone.

One case was made stricter. A node may refuse all the 8 MiB uploads of `member/stalled_uploads`, which leaves its bound unused, so smaller ones now fill the rest.
