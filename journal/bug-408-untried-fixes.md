# Bug 408: two fixes were never run against their failing cases

**Found by** a review of the journal (model-labelled). [The independent check](independent-check.md) had found two defects. Their fixes got unit tests, but its trials were not repeated.

Both trials now ran on the node programs, beside the conformance suite's scripted peer, once each. The programs from before the fixes have the older wire version, so the control is a build of coot with both fixes disabled.

| Trial | heron | coot | teal | Control |
|---|---|---|---|---|
| A pin whose epoch is not finalized: the log names it, the node stays syncing, and it becomes ready once the epoch is finalized | Passes | Passes | Passes | No log line names the pin |
| Four orphaned blocks in a stall: slots until `ancestors` no longer serves them | Still served after 139 | 112 | 66 | Still served after 139 |

Both fixes hold. heron deletes branches only above 64 of them, which NODE-STORE-4 allows.

**Tests.** The first trial is the conformance case `join/unfinalized_pin`. The second is no case, because the rule is optional; coot has `TestDeadBranchIsPrunedWithoutFinality`.

**What remains.** Most `member/*` cases have still never been seen to fail. That needs a planted defect for each, and was not tried.
