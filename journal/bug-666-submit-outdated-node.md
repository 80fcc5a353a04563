# Bug 666: `governance submit --wait included` used an outdated node

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** On partitioned nodes it exited 0 for a nonce that the finalized chain had used. The fix of bug 614 covers `governance create`.

**Cause.** The command did not check that its nodes are current.

**Fix.** With `--wait included`, `Submit` reads the nonce from a current node, and a current node must confirm the inclusion. Revocations and key rotations are exempt. The first fix checked only once, on another pool, which missed a list of current and partitioned nodes, and a partition during the wait.

**Test.** `TestWaitForInclusionRefusesAPartitionedNode` and `TestInclusionOnAnOutdatedBranchIsNoSuccess`, which failed before the fixes.

**Cost.** Two checks of up to two slots each.
