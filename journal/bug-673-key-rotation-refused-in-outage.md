# Bug 673: a compromised account key could not be rotated in an outage

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** With three of four members down, `governance create rotate-account-key` was refused, and a later transfer under the old key settled.

**Cause.** The fix of bug 614 required a current node, and that of bug 667 exempted only revocations.

**Fix.** Rotations of account and member keys are drafted and submitted on any node.

**Test.** `TestKeyRotationIsDraftedOnAPartitionedNode`, which fails without the fix. The reproduction passes.

**Cost.** Their nonce can be outdated, and the operation must then be drafted again. For them `--wait included` can exit 0 on a branch that is lost.
