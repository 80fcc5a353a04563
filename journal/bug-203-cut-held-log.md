# Bug 203: a cut or missing log silently lost acknowledged transfers

Found by an independent test of the stores (model-labelled).

**How it showed.** Acknowledged transfers lost silently on teal and coot, when a segment of `held/` is cut, zeroed or missing.

NODE-STORE-3 now requires evidence of each fsync apart from the data that it covers. The conformance case `program/lost_files` deletes or halves each file of a store; it failed on teal before. Its store is too small to have coot's closed segments.

## heron

heron noticed a cut or missing segment, but had two gaps. Its marker was inside `held/`, so the loss of the whole directory took the evidence too. The marker was also never fsynced, so after a power loss a missing segment passed. The marker is now `synced-held`, beside the directory, and is fsynced before an acknowledgement. `TestLossOfHeldSegmentsAfterPowerLossIsReported` failed in both cases without the fix. The script with `--client heron --damage delete` passes, and so does its control. The cost is a second fsync for each group of submissions; it was not measured.

## coot

coot's watermark covered only the last segment, was never fsynced, and counted as zero if it was unreadable. `held/manifest` now has the length of each closed segment, and loses a segment durably before its file is deleted. The watermark has two copies that are written in turn, and is fsynced before an acknowledgement. From store format 3 on both must exist, so a missing `held/` is fatal too. A scan reads to a segment's known end, not to the file's. At start-up the recovered tail is written again, because after a failed fsync its pages look clean.

Eight of the ten cases of `TestLostHeldRecordsAreRefused` failed before. `TestFormat2HeldLogIsMigrated` and `TestFormat1StoreOpensWhole` cover the upgrade, and four stores of e735fb4 written under load resumed with the new program. `held_log_truncation.py --client coot` passes for a cut and for a missing segment (coot refuses to start and names the file), and so do the controls.

Cost: a second fsync for each acknowledgement. `BenchmarkAcknowledge100` went from 2.27 ms (2.07 to 2.57) to 2.54 ms (2.39 to 2.77) in three alternating runs; a slower disk pays more. Damage to the manifest alone is fatal although no transfer is lost.

## teal

In teal the marker that proved an fsync was in the tail of the same file, and nothing listed the segments. An inventory, written in turn to two files, now has each segment's number of records. It grows after the data's fsync and before the acknowledgement, and shrinks before a compaction. The database records that `held/` exists. A shortfall is fatal, and the damaged log is left as it is. Test: `TestLossOfAcknowledgedRecordsIsFatal`, `TestMissingHeldDirectoryIsDamage`, seen failing with the fix taken out. The scripts and their controls pass. Cost: a second synchronous write for each group of acknowledgements (not timed), and segment format 2, migrated at the first start. The test of torn writes had cut an acknowledged record, and now cuts an unacknowledged one.
