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

Six nodes with a million accounts ran 15 epochs with two restarts and a join from layered snapshots, and every check passed. An epoch wrote 0.96 MB instead of 64. No network with 10 million accounts was run, so the p99 and the whole restart are not measured.

**Costs.** The last stored state keeps the pages that have changed since. Snapshots share their lower layers, so damage to one of those takes them all. The node then writes a full one at the next epoch, and a restart before that is fatal and needs a new sync. A state below 32 MiB is therefore still written whole.
