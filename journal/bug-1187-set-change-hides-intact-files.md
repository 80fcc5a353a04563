# 1187: after a set change one damaged index hid all earlier files

**Found by** an independent test of the archive (model-labelled).

**How it showed.** A statement of an intact file failed.

**Cause.** A block of a retired set is proved by every header up to the latest set, and headers had one copy. The search for that set's first record also passed over an unreadable position.

**Fix.** Each block file has a copy of its index beside it (ARCHIVE-FILE-3). It links the earlier files even if the block file is lost, and the export rebuilds a damaged index from it. Reading an index in spite of its checksum would have passed the script, but not damage to a header.

**Test.** `TestDamagedIndexHidesNoFileBeforeASetChange` fails on 0.4.0. Its script passes. A true gap before a set change still hides the blocks before it: only retired keys vouch for them. An index of 0.4.0 that is already damaged has no copy.

**Cost.** About 0.3 KB a block, and one more durable file for each block file. [One meaning of pruned](one-meaning-of-pruned.md) has the design and the measurements.
