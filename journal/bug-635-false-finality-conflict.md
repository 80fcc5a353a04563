# Bug 635: teal exited with a false finality conflict

Found by an independent test of the nodes (model-labelled). The fix of bug 660 introduced it, and no release has it.

**How it showed.** teal stopped with an unfinalized head, one more block followed, and an outage made that block the checkpoint. At each start teal then exited with "the checkpoint's chain conflicts with the finalized block", although nothing was faulty.

**Cause.** The store reports a conflict if a new block's parent is stored and is not the finalized block. That holds in a backfill. But the store also checks the anchor's block, before it deletes the unfinalized blocks, and so found one of those.

**Fix.** A stored parent shows a conflict only if its slot is at most the finalized block's.

**Test.** `TestAnchorWithAnUnfinalizedParentIsAdopted` failed without the fix. `teal_reports_false_conflict.py` showed the bug before, and passes now, also with `--bundle` and `--control`. One run under heavy load failed its set-up, with no finality after the start; its logs were not kept.

**Cost.** None.
