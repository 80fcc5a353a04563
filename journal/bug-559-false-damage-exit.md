# Bug 559: teal took a deleted branch for damage

Found by an independent test of the nodes' later fixes (model-labelled).

**How it showed.** It exited with `stored data is damaged` when a partition healed during submissions.

## teal

Since the fix of bug 532, teal reads a submission's predecessors without the ledger's lock. It excused a missing one only if the published finalized block had changed. But finality deletes a branch before it publishes, and a branch that expires after 64 slots is deleted without finality. teal now asks the block tree, under the lock, whether the submission's head is still there and its finalized block unchanged. If not, it submits the batch again; otherwise the damage is real, and it still exits. Reading the other reads that run without the lock gave one more case: a block that compaction moved twice during one read counted as damaged. A missing file is now damage only after two failures at one location. Tests: `TestSubmissionIsRetriedWhileFinalityDeletesItsBranch`, `TestSubmissionIsRetriedAfterItsBranchExpires` and `TestBlockThatMovesTwiceDuringAReadIsNotDamage`, seen failing with the fix taken out. `TestSubmissionIsRetriedAfterACheckpointSync` and `TestMissingPredecessorOfABlockInTheTreeIsDamage` pass either way. In the script teal exited in 3 of 5 attempts before the fix, and in 0 of 30 after it. The control had no exit in 8 attempts, when a timeout ended the run of 10. Cost: one more wait for the ledger's lock, only after a failed read.
