# Bug 649: a branch of over 4,096 blocks was downloaded for each head

**Found by** an independent reading of the bank's side (model-labelled), and reproduced in a Go test only. It needs about seven hours without finality.

**Cause.** A walk that reached `maxBranchLength` cached none of its blocks.

**Fix.** It caches them.

**Test.** `TestOverlongBranchIsDownloadedOnce` failed before. Its first 4,096 blocks are synthetic cache entries, because a version with real ones did not end in 100 s. With 40 further blocks it passed without the fix: the verifier caches 64.

**Cost.** The cache keeps the newest blocks instead of the oldest, so those are downloaded again when they are finalized.
