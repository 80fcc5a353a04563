# Bug 833: governance commands stayed on a partitioned node

**Found by** an independent test of the operator's tools (model-labelled), in 2 of 2 runs. The first `--node` was partitioned from the other members, and a later one was with the finalizing 75%. `rotate-account-key --submit` and `governance submit` waited without a message, and the old key could still pay.

**Cause.** The pool leaves a node only after a failed request, and a node on the minority side answers every request.

**Options.**

| Option | Verdict |
|---|---|
| Use only a node with a current finality proof | Rejected: a revocation must also work in a stall, and should reach the minority's head too |
| Leave a node after some slots without finality | Rejected: one more timeout, during which the compromised key pays |
| Submit to every node, and read from the one that reports the latest finalized block | Chosen. An operation applies at most once, so extra copies do no harm |

**Fix.** `sdk.CallEach` and `sdk.CallMostFinalized`, used for the draft of a revoking kind, the submissions and the search for the outcome.

**Test.** `TestSubmitFailsOverFromAPartitionedNode` timed out before with the partitioned node first.

**Cost.** Each poll asks every `--node` for its finalized header, and waits one probe timeout for a silent one.
