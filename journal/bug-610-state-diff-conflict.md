# Bug 610: `state diff` called nodes with conflicting finalized blocks equal

**Found by** code reading in an independent test of the operator's tools (model-labelled).

**How it showed.** Two mock nodes that finalized different blocks after a common epoch checkpoint yielded only that checkpoint's states. It was not run on a real fork.

**Cause.** Protocol version 2 finalizes each block, but the command compared only epoch checkpoints.

**Fix.** It also looks for the earlier finalized block on the other node's chain. In a conflict it names that block, exits 1, and compares the finalized states if the checkpoints are equal. Comparing states at the earlier block's slot is not possible: a node need not keep that state.

**Test.** `TestLoadPairDetectsAConflictAfterTheCommonCheckpoint`, which failed before the fix. Each pair of clients on a live network still compares equal.

**Cost.** Three more requests.
