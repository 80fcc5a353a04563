# 1190: one stale node stopped an overtaken export for good

**Found by** an independent test of the archive (model-labelled).

**How it showed.** `--follow` retried one pruned slot, while the healthy node pruned new blocks.

**Cause.** `GetHistory` took the lowest `earliest_slot`, also of a node whose chain ends before the position. Two siblings: `--follow` stayed with a stale node, which gives no error, and that node's `earliest_slot` kept `ArchiveNearPruning` quiet.

**Fix.** `History` has each node's range with its end, and the export continues at `FindNextAvailable`. It follows the highest proof of a sample of the nodes. The gauge is where the nodes' gapless history starts.

**Test.** `TestExportStoresEveryBlockThatASourceServes` and `TestFollowLeavesANodeThatIsStuckBehind` in `internal/archiver` fail on 0.4.0. Its script passes.

**Cost.** `--follow` asks a sample of the nodes, instead of one, for a proof in each slot. [One meaning of pruned](one-meaning-of-pruned.md) has the design and the measurements.
