# Bug 724: heron answered 404 for its latest checkpoint's state

Found by an independent test of the core (model-labelled).

**How it showed.** After a restart in an epoch's first slot, a ready node answered 404 for about half a slot for the state that `checkpoints/finalized` named.

**Cause.** A checkpoint's snapshot is deferred, and meanwhile its state is in a cache of one entry, which only an import fills. A restart emptied it. A fork across the epoch boundary replaced it too.

**Fix.** A start writes the missing snapshots, and so does an API request for a checkpoint whose state is missing.

**Tests.** `TestRestartKeepsServingTheLatestCheckpointState` and `TestLatestCheckpointStateIsServedAfterAForkAcrossTheEpochBoundary` failed without the fix. The finder's script passes.

**Cost.** Such a start or request waits for a replay and a snapshot. That time was not measured.

**What remains.** After such a fork, a peer's request for that state gets `unavailable` until the next slot's maintenance.
