# coot: the cost of a segment and of a transfer

**The problem.** A further segment cost a node with its signer 29 ms, against a target of 20, and at 7,000 transfers a second a host's imports set the latency. [segment-cost.md](segment-cost.md) has the profiles of all clients. coot's was flat: BLS was a third, and nothing else above a tenth.

All figures are from four cores of a shared 2.8 GHz Xeon, with a load average of 30 to 370 on its 32. Benchmarks give the best and the worst of five to seven alternating runs. *Side by side* means that the builds ran in one network, and gives `perf`'s or the processes' CPU time.

## Kept

| Change | Measured by | Before | After |
|---|---|---|---|
| A round adds up its claims only once their union can be a quorum | `BenchmarkCollectBelowAQuorum`, ms for 100 sums | 2.20 to 3.54 | 0.91 to 2.37 |
| A sum that causes no verification does not recompute the flush time | The same | 0.91 to 2.37 | 0.41 to 0.83 |
| Totals for each block slot, instead of a scan of all positions for each frame | Side by side, 32 nodes, ms a segment, one run | 0.28 | 0.06 |
| Votes and sums are decoded without reflection | The same | 0.38 | 0.10 |
| The certificate cache is searched by slot | The same, for a signer's reports | 0.24 | 0.21 |
| Huge pages for the heap's first 40 MiB | Side by side, 24 nodes, median ms a slot, one run | 394 | 377 |
| The paths to 64 accounts are loaded level by level before they are changed | Side by side at 7,000/s, µs a transfer of the execution, one run | 2.52 | 1.86 |
| From 4,000 to 6,000 transfers a second, the interval between collections rises from 1.5 to 8 s | The same, for marking and sweeping | 1.38 | 0.34 |
| A doubling formula in the Ed25519 verifier | `BenchmarkSegment`, µs for 16 signatures | 344 to 600 | 317 to 560 |
| Ed25519 kernels for AVX2, on processors without AVX-512 | `BenchmarkFindInvalid`, µs a signature for 2,000 | 13.8 to 18.5 | 8.6 to 10.0 |
| | `BenchmarkSegment`, ms for 125 | 2.10 to 2.54 | 1.93 to 2.94 |

Not measured alone: a complete round of a later segment keeps no further sum, and `IsQuorum` works on bytes.

**What they cost.** Huge pages add about 3 MiB. The longer interval raised a node's resident memory at 7,000/s from 67 MiB to 120 and 138. It follows the rate of transfers over 10 s, and not that of allocations, so that the standard load's bulk file and bursts stay below it at any network size. The AVX2 kernels need Go 1.26, whose experimental API is the only one that they were tested with.

## Together

Side by side with the build before the polls, so the new one also has those and the forwarding of bug 1286. A node without its signer; only nodes of coot.

| CPU ms a slot | Old | New |
|---|---|---|
| Standard load, 28 nodes: median, with all four banks on old nodes | 357 | 339 |
| Standard load, 24 nodes, half with a bank, crossed over: the lowest node | 292, 333 | 272, 325 |
| The same: mean | 381, 438 | **386, 446** |
| The same: median | 370, 426 | **405, 458** |
| Idle, 24 nodes: median | 35.0 | 30.4 |
| 25,000 transfers a second on two nodes with one thread each, crossed over | 4,329, 4,239 | 3,927, 4,008 |

So a node without a bank saves about 5%, less than the sum of the changes, and **the target of 20 ms is not reached by this.** With banks, no gain is shown. Those runs had four slots each, in which a few nodes propose; whether that or the new forwarding explains their higher figures is not known.

40,000 transfers a second could not be tested on these four cores, because the load generator signed up to 24 s late. One run each included 34,600 a second with the old build and 33,400 with the new one.

## Not kept

**Assembly.** The first kernels were generated assembly, and were in main from `a0e7931c` until `735df0d4`. The project must be written in Go, so they were removed.

| µs a signature, best run | 125 signatures | 2,000 |
|---|---|---|
| No AVX-512: the library | 16.8 | 13.8 |
| AVX2 in Go | 15.4 | 8.6 |
| AVX2 in assembly | 10.8 | 6.6 |
| AVX-512 in Go | 7.9 | 5.3 |
| AVX-512 with IFMA in assembly | 5.4 | 3.7 |

Go has no IFMA operation. For AVX2 it folds no load into a multiplication, and clears the digits' buffer on each call. With that buffer unaligned, as the stack leaves it, 2,000 signatures took 10.1 µs each.

| Option | Measured | Why not |
|---|---|---|
| One `write` for all TLS records of a pushed copy | 329 to 302 µs for 532 KB on loopback, and no gain for 166 KB | Too little for another buffer |
| Preallocated logs and `fdatasync` | 0.55 to 0.60 ms for an append with `fsync`, 0.39 to 0.52 for an overwrite | It changes how a log's end is found after a crash. A file system with a journal may gain more |
| A cached root for each account, instead of hashing the four of a page | Not built. Those hashes are 2.1 µs a transfer | 32 bytes more for each account |

## What remains

Of about 23 ms a segment on 32 nodes, BLS takes over 6, Go's scheduler and monitor thread 2.5, socket calls 1.8, and allocation with collection 2. An import takes about 10 µs a transfer, half of it Ed25519 and a third the state's hashes.

The times from a pushed copy to the offer, and from a certificate to `Certified`, were not measured directly: the machine was too busy. The first shrinks with the import's CPU time. The second is still two fsyncs in series, of the journal and of its watermark.

**The AVX2 kernels were removed afterwards:** on AMD Zen 3 they were over six times slower than the library ([1741](bug-1741-avx2-kernels-on-zen-3.md)).
