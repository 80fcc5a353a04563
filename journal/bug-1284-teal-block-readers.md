# 1284: slow readers of segments used up teal's descriptors

**Found by** an independent stress test (model-labelled), with 1,024 descriptors.

**Cause.** A response kept a file open for each of a slot's segments. The limits counted only its connection, and not the authenticated connections of the direct port at all.

**Fix.** The store's reader of a block opens the file for each read, and finds the block again if compaction has moved it. That covers the API and peers' requests alike. The limits of DIRECT-2 now follow the descriptor limit too.

**Test.** `TestOpenBlocksHoldNoDescriptorAndFollowACompaction` failed without the fix. In the script teal has at most 140 descriptors, and keeps running.

**Cost.** CPU time to read a block in pieces of 32 KiB, three alternating runs on a shared machine: 68 to 79 µs before and 63 to 82 after for 10 transfers; 1.1 to 1.8 ms before and 2.4 to 3.0 after for 40,000. A download fails, short of its declared length, if retention deletes the file meanwhile. The limits on connections shrink below 12,288 descriptors instead of 8,192.
