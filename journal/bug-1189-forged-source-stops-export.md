# 1189: one forged archived block stopped the export for good

**Found by** an independent test of the archive (model-labelled).

**How it showed.** `--follow` retried the block and blamed the node, which pruned new blocks meanwhile.

**Cause.** The export skipped only after `history_unavailable`, and no read tried another source after a failed verification.

**Fix.** `sdk.TrySources` repeats a refuted read with each source first. The export continues after any failure. `--follow` also interrupts its work on earlier blocks once in the time of a file, so that a large forged or slow archive cannot outlast the retention.

**Test.** `TestExportStoresEveryBlockThatASourceServes` and `TestFollowStoresNewBlocksDuringASlowRepair` fail on 0.4.0. Its script passes.

**Cost.** A refuted read is repeated up to once for the node and once for each archive. [One meaning of pruned](one-meaning-of-pruned.md) has the design and the measurements.
