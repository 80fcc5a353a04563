# 1017: heron pruned up to an epoch too soon

Found by an independent check of the promises (model-labelled).

**How it showed.** A block was deleted sooner after its finality than `--retain-epochs` says.

**Cause.** A record's votes may be signed in the epoch after its block's, and that epoch counted as retained.

**Fix.** The limit follows the (R + 3)th latest epoch with finality (NODE-STORE-5).

**Test.** `sync/retention_after_stall` failed before. The unit tests of retention expect one more epoch; `TestRetentionCountsFromFinalizationAcrossRestarts` now requires 24 slots instead of 16.

**Cost.** One more epoch on disk and in the backfill, which follows readiness.
