# Bug 666: `governance submit --wait included` used an outdated node

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** On partitioned nodes it exited 0 for a nonce that the finalized chain had used. The fix of bug 614 covers `governance create`.

**Cause.** The command did not check that its nodes are current.

**Fix.** With `--wait included` it first requires a current node, except for a revocation. It does not restrict later requests to that node, so a list that mixes current and partitioned nodes is not covered.

**Test.** `TestWaitForInclusionRefusesAPartitionedNode`, which failed before the fix.

**Cost.** One state download, and up to two slots.
