# Bug 833: governance commands stay on a partitioned node (open)

**Found by** an independent test of the operator's tools (model-labelled), in 2 of 2 runs. The first `--node` was partitioned from the other members, and a later one was with the finalizing 75%. `rotate-account-key --submit` and `governance submit` waited without a message until `--timeout`, which by default never expires. Neither operation reached the finalizing chain, and the old key could still pay. With the connected node listed first, the rotation was finalized.

**Cause,** from reading. The pool selects the first ready node whose head is at most one slot old, whatever stake it reaches, and fails over only after a failed request. The draft, the resubmissions and the poll all succeed on the partitioned node. The check for a current node (bug 666) covers only `--wait included` of kinds that revoke nothing. `credential revoke` and `rotate-member-key` share the path, but were not run.

**Fix.** No fix was tried.

**Test.** `TestSubmitFailsOverFromAPartitionedNode` in `internal/governance` is an expected failure. It submits an issue, and does not cover the draft.
