# heron: snapshots as layers

**Problem.** A node wrote its whole state in each epoch. With 10 million accounts that is 640 MB, although an epoch of the standard load changes at most 100,000 of them.

| Option | Written in an epoch | Verdict |
|---|---|---|
| Only the changed chunks | Nearly everything: 100,000 changes touch all 2,442 chunks | Computed |
| One delta against the last full snapshot | It grows with each epoch: about 60 MB at the best interval | Computed |
| A chain of deltas | The least, but a chunk would need up to 100 files | Computed |
| **A chain in which eight deltas of a tier merge** | 21.5 MB, and at most seven files for each tier | Built |

**Design.** A snapshot is a directory of hard links: one full layer and the deltas above it. So deleting one needs no count of references, and a rename still makes it appear whole. A delta lists the changed elements of each chunk. They come from comparing the new state with the last stored one, which stays in memory, and pages with equal roots are skipped. When the deltas exceed half of the full layer, the next snapshot is full. A full snapshot has the earlier releases' format, and so does every snapshot on a file system without hard links.

A restart hashes its snapshot on all cores.

`BenchmarkEpochSnapshot`: 10 million accounts, 64 epochs of 100,000 uniform changes, four shared cores of a 2.1 GHz Xeon, one run.

| | Full | Layers, mean |
|---|---|---|
| Written, MB | 640 | 21.5 |
| Time, s | 1.68 | 0.29 |
| Loading, s | Not measured | 3.1 |

Six nodes with a million accounts ran 15 epochs with two restarts and a join from layered snapshots, and every check passed. An epoch wrote 0.96 MB instead of 64.

**Costs.** The last stored state keeps the pages that have changed since. Snapshots share their lower layers, so damage to one of those takes them all. The node then writes a full one at the next epoch, and a restart before that is fatal and needs a new sync. A state below 32 MiB is therefore still written whole.

## A network with 10 million accounts

Three nodes with `--retain-epochs 2` on a contended 2.1 GHz Xeon, with their data in memory. At 333 transfers/s an epoch's delta had 5.3 to 6.1 MB, for about 8.5 MB of blocks.

| 44 slots at 333/s, side by side on four shared cores each, one run | 100,000 accounts | 10 million |
|---|---|---|
| p50 and p99, s | 0.28, 0.54 | 0.26, 0.47 |
| CPU ms a slot | 575 | 686 |
| Peak anonymous MiB | 73 | 1,858 |

That covers one epoch boundary for each. Two restarts with 10 million accounts took 6.2 and 4.8 s from the kill until ready, against a target of 5.

**A restart** took 26 s of CPU time, and 13 s after these changes (one profile each, with four threads).

| Change | Share of the profile, before and after |
|---|---|
| The collector has more headroom until the first import, and chunks are read into reused buffers. With 10%, a growing heap is marked eleven times | Collection: 27% and 8% |
| The half of an account's tree that has only its member is cached, so an account takes five hashes instead of seven | Hashing: 8.7 s and about 5.7 s |
| The replay keeps the checkpoint that it passes, which the start had replayed again to save it | 5% and 0 |

The rest is mostly 50 million hashes. Storing the pages' roots in the snapshot would avoid them, for 6% more bytes and a weaker check of the file; that was not built.

**The collector at 7,000 transfers/s.** With 10% of headroom, a node collected every 2 to 3 s. That took 11% of two cores, and up to 358 ms of a cycle fell on allocating goroutines such as the import. With 25% more for the heap above 256 MiB, two nodes of the same network collected every 5 to 12 s, for 2 to 3%. Their heaps' goal rose from 1.4 to 1.7 GB.
