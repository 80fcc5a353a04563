# 1017: coot pruned up to an epoch early

**Found by** an independent check of the promises (model-labelled).

**How it showed.** A block could be deleted sooner after its finality than `--retain-epochs` says.

**Cause.** The limit counted R + 2 epochs, but a record's votes can be signed in the epoch after its block's.

**Fix.** It counts R + 3 (NODE-STORE-5).

**Test.** `TestClockCorrectionDoesNotShortenRetention`, whose steps are now an epoch later, and `sync/retention_after_stall`, which failed before. `TestRetentionCountsFromFinalization` has one more round. Three tests keep their expected slots with R = 1 in place of 2: `TestRetentionPrunesOldHistory`, `TestPruningResumesAfterTheClockWasAhead` and `TestCheckpointSyncOverTheEndOfAStallBackfillsTheStall`.

**Cost.** One more epoch on disk, and in a joiner's backfill.
