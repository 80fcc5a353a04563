# 1465: a lagging node kept an outbox from accepting its gap

An independent test of the reads (model-labelled) suspected it, and a Go test showed it. It was not run on the programs. [The minimum position](minimum-position.md) had caused it. With `--allow-history-gap`, no payment was admitted while the only node with a part of the gap was behind the others.

**Cause.** That of [1533](bug-1533-lagging-history-node-is-refused.md): a pruned node raised the minimum, so the complete read of that part counted as a failure, and a failure leaves a gap unconfirmed.

**Fix.** `CallAt` has a fixed minimum. Only the three readers that continue from a cursor raise it, through `CallIncremental`.

**Test.** `TestGapIsAcceptedAfterALaggingNodeHasServedAPartOfIt` failed before.

**Cost.** No further request. **A wrong guess:** the fix of 1533 exempted only `CallCurrent`.
