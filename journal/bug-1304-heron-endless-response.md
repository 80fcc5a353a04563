# 1304: one endless response kept heron syncing

Found by an independent test of the guards (model-labelled).

**How it showed.** After an outage, a member without stake announced a false head and stretched one response. No node became ready.

**Cause.** An open first fetch gave `fetching` without a limit. The anchor block, the chunks, the backfill toward a pin, a repair and `record_at` also waited for one server for as long as it liked.

**Fix.** `fetching_ms` ends that reason after two slots without a new certificate. The anchor block, chunks and backfill are hedged across members (`hedgedRequest`). A task that turns to another peer for an anchor counts as that member's. The wait for a frame continues across responses. A repair's request ends after 8 slots, and `record_at` after two request timeouts.

**Test.** `TestOpenFetchDelaysExitByTwoSlots`, `TestWaitForAFrameContinuesAcrossResponses`, `TestJoinIsNotHeldByAnEndlessResponse` and `sync/endless_response` failed before. `join/endless_*` passed before too, since tasks were already hedged. The two timeouts and the reassignment of a task have no test of their own.

**Cost.** After an outage a node may become ready while a correct peer's fetch without certificates is still open. A slow link carries duplicate requests; that was not measured. See [heron-bounded-peers.md](heron-bounded-peers.md).
