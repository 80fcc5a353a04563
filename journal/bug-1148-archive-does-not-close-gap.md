# 1148: an archive with the whole gap did not close it

Found by an independent test of the outbox (model-labelled). An account had sent again after the archive's end, the gateway had read that block, and the nodes had pruned it.

**Cause.** A transfer after a gap is recorded without advancing the nonce, and the repair needed its block again.

**Fix.** The repair scans the file for those records, and advances the nonces over them between the ranges that sources have. One loop over `FindNextAvailable` replaces the separate readers of archived and retained blocks, for incoming gaps too.

**Test.** `TestArchiveClosesAGapBeforeBlocksThatWereReadAndPruned` failed before. The script passes.

**Cost.** An attempt that meets pruned blocks reads the whole file once, and holds the records of the accounts that are behind. This was not timed.
