# coot: version 2, the grid and overload

Unless it says otherwise, every figure is from a shared machine with 32 cores at load averages of 30 to 340, and from one run unless several are listed.

## Signatures

The vector verifier now has six limbs of 42.5 bits, whose products are split with fused multiply-adds, and it accumulates scalars with math/big. The two changes were measured together, alternating old and new, in µs a signature:

| Batch | Before | After |
|---|---|---|
| 2,000 | 10.1, 7.6 | 6.6, 6.0 |
| 20,000 | 8.4, 7.6 | 6.4, 4.6 |

The goal of 3.5 was not reached. The smallest vectorized batch went from 256 to 48 without a measurement.

## Acknowledgements

A batcher waited for more signatures, and 100 transfers took 51 ms over HTTP. A lone caller's batch now starts at once, and whatever arrives meanwhile forms the next. `BenchmarkAcknowledge100`, with the fsync and without HTTP, gave 8.0, 2.9 and 4.2 ms.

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

That run received 1.8 copies of each block. After the locator was extended with recent side blocks, two further runs gave 5.6 and 0.9. Other processes shared the core, so they show no effect either way. Reading the code then showed that a node which finds every member slow fetched from all of them at once. Such fetches now start one wait apart; this was not measured.

One run on a contended core proposed no block for 140 slots, apparently because no build ended before the signer's deadline. A build now waits a third of a slot for the pool and then takes no transfers. With 30 busy loops on the same core, the head then advanced every few slots, where it had stood for over 35. Neither variant finalized at that share of a core.

## Capacity

Four one-core nodes on a quiet machine reached 45,971 of 50,000 transfers a second, at 5,064 ms of CPU in a 6 s slot. The profile had two avoidable costs:

- 29% verified submissions, at several times the cost of a large batch. On one core no caller arrives while a batch runs, so the batcher formed none. It now waits up to 50 ms after a batch with three or more callers.
- About 17% was the collector. The first attempt, more growth above a live heap of 112 MiB, left it at 14% against 16%: the live heap falls to 60 MiB after each block. Following the recent peak instead brought the background marking to 1%.

With both, four nodes with `GOMAXPROCS=1` on the shared machine kept up with 50,000 a second for 10 slots: 3,449 ms a slot, a 99th percentile of 8.0 s to finality, and 410 MiB. The machine and the load generator differ from the first measurement, so the two CPU figures are not directly comparable. Three earlier runs, in which the profiled node got about 40% of a core, fell behind.

## Memory after a stall

stall-short with 10 nodes still fails two limits. The peak is 86 MiB, as before, but the healthy peak fell to 61 MiB, so the ratio is 1.42 against 1.25. Finality resumed after 27 slots against 16: the minority needed 17 to 24 s to fetch the other branch, at a load average of about 300.

Heap profiles of a similar run show two kinds of peak. On a node that changes branch: 22 MB of states, 7 MB of signature workspaces and 7 MB of reloaded queues. On a node whose bank resubmits: 16 MB of states, and 10 MB each for a submission and a status query. Making those two take turns was rejected, because acknowledgements would wait for scans of the held log. Keeping the finalized state on disk during a stall is untried.
