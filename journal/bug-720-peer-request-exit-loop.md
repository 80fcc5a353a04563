# Bug 720: a peer's request for damaged data stopped heron after each restart

An independent test of the nodes (model-labelled) suspected it by reading. Go tests reproduced it.

**How it showed.** heron exited when a peer's request met one of these, and the peer would repeat that request after a restart:

- one flipped bit in an index table, under `record_at` or `blocks_after`;
- an unreadable block, if no peer served it, if its new copy was unreadable too, or if its file did not open;
- an unreadable snapshot without an older one.

**Cause.** Every failed read of the index was fatal, and Pebble's default handler of corruption exits before the caller sees the error. The repair of a block ended in an exit, whoever had asked for the block.

**Fix.** Peers' requests for records and blocks read the index through `Store.TryRead`, and get `unavailable` (NODE-STORE-3). An unreadable block becomes a gap that deletes nothing (bug 721). An unreadable oldest snapshot is fatal only when the node itself or a state query needs it. The error is logged at most once an epoch.

**Tests.** `TestDamagedIndexThatAPeerRequestsCausesNoExit`, `TestUnreadableBlockThatAPeerRequestsCausesNoExit` and `TestUnreadableSnapshotThatAPeerRequestsStaysAndCausesNoExit` failed without the fix. The second replaces a test that expected the exits, and also requires the block to be served once the fault ends.

**Cost.** While a segment file is unreadable but writable, the backfill downloads, appends and frees one block in each slot. Peers' requests no longer use the cache of 64 entries.

**What remains.** A damaged index is not repaired. The node exits, and names the cure, when a compaction, an API request or its own work reads the damage. A failed write of a block's new copy is fatal too (NODE-STORE-2).
