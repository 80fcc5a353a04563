# coot: version 2, the grid and overload

Every figure is from a shared machine with 32 cores at load averages of 30 to 340, and from one run unless several are listed.

## Signatures

The vector verifier now has six limbs of 42.5 bits, whose products are split with fused multiply-adds, and it accumulates scalars with math/big. The two changes were measured together, alternating old and new, in µs a signature:

| Batch | Before | After |
|---|---|---|
| 2,000 | 10.1, 7.6 | 6.6, 6.0 |
| 20,000 | 8.4, 7.6 | 6.4, 4.6 |

The goal of 3.5 was not reached. The smallest vectorized batch went from 256 to 48 without a measurement.

## Acknowledgements

A batcher waited for more signatures, and 100 transfers took 51 ms over HTTP. A batch now starts at once, and whatever arrives meanwhile forms the next. `BenchmarkAcknowledge100`, with the fsync and without HTTP, gave 8.0, 2.9 and 4.2 ms.

A failed fsync is now permanent. Linux reports the error once and marks the pages clean, so a second caller's fsync succeeded although its record was lost.

## Timer slack and the heap limit, measured again

Twelve nodes in one network with 3 s slots and 666 transfers a second; the eight that took no submissions:

| Variant | CPU ms a slot | Anonymous MiB |
|---|---|---|
| Both | 79, 81 | 43, 45 |
| Without the second execution for timer slack | 90, 88, 96 | 44, 42, 44 |
| Without the heap limit | 88, 78, 76 | 45, 46, 43 |

The slack still saves about a tenth, so it stays. The heap limit makes no visible difference at this load. It stays for the drain after a stall, where the live heap reaches 55 MiB and the default collector would allow twice that; this was not measured without it again. Its term for the block limit was removed.

## The API beside slow clients

| Open at once | Health | Anonymous MiB (44 before) |
|---|---|---|
| 150 feed readers that read nothing | 5 ms | 56 |
| 6,000 idle connections | 2 ms | 58 |
| 3,000 event streams, of which 1,977 got 429 | 3 ms | 91 |

## Overload

Eight nodes pinned to one core, with 1 s slots and 4,000 transfers a second, kept finalizing. The guess was that previews and candidates are verified in vain when blocks are missed. The profile did not support it: signatures took 36% of the time, which is about one check for each transfer and node.

COPIES

Four nodes with `GOMAXPROCS=1`, 6 s slots and 50,000 transfers a second settled all 4.2 million but fell behind: the 99th percentile of inclusion was 91 s. The profiled node got 42% of a core, so this run does not say what a whole core sustains.

## Memory after a stall

stall-short with 10 nodes still fails two limits. The peak is 86 MiB, as before, but the healthy peak fell to 61 MiB, so the ratio is 1.42 against 1.25. Finality resumed after 27 slots against 16: the minority needed 17 to 24 s to fetch the other branch, at a load average of about 300.

Heap profiles of a similar run show two kinds of peak. On a node that changes branch: 22 MB of states, 7 MB of signature workspaces and 7 MB of reloaded queues. On a node whose bank resubmits: 16 MB of states, and 10 MB each for a submission and a status query. Making those two take turns was rejected, because acknowledgements would wait for scans of the held log. Keeping the finalized state on disk during a stall is untried.
