# teal: the writes of an epoch

## Problem

On 600 nodes with one disk, fsyncs took seconds in the first slot of each epoch. Every teal node wrote the checkpoint's state (7.8 MB) when it finalized that block, synced the previous one and deleted a third. With `--retain-epochs` it pruned half a slot later. Nodes with the same blocks also flushed the sender index in the same slot.

## Options

- Write at once and spread only the fsync. Not built: Linux writes dirty pages back after 30 s, a sixth of an epoch.
- Keep the state as an overlay, and write it, sync it and prune in the middle of a slot that the node key selects (chosen). A request for a chunk or the next checkpoint writes it sooner. It costs 4 B an account and 28 B for each changed one, and a restart before the write replays one more epoch. After a stall the state is still written at once, because memory peaks then. The states of a stall's head are not spread either.
- The first flush of the index comes after a random number of rows, which offsets all later ones.

**The effect on 600 nodes was not measured.** On 10 nodes with 2,000 transfers a block, `write_bytes` grew by 41 to 43 MiB in 64 healthy slots. Blocks account for 17 and states for 15, so there is little amplification to remove.

## Ten million accounts

**Problem.** Each epoch wrote 642 MB under the chain's lock. Each block also stored the roots of all 2,442 account chunks, 78 kB for 16 kB of transfers, and a restart hashed the state on one core.

**Options.**

- Write only the chunks whose roots changed. Not built: an epoch of the standard load touches nearly all of them.
- Keep each epoch's changed records in memory, and compose whole states from the files. Not built: collecting them holds the lock for as long as writing them, and a damaged file would spread.
- Mark changed records in a bit set, and write those from the checkpoint's overlay, taking the lock for one chunk at a time (chosen). A chunk is read from the last whole state and at most 64 deltas. States below 32 MiB stay whole, so that either file still replaces the other.

The first version missed accounts that the head had opened before the checkpoint was taken, because the overlay has no entry for a record that it lacks. `TestDeltasFollowReorgsNewAccountsAndRestarts` fails without that case.

| Change | Before | After | Basis |
|---|---|---|---|
| Deltas | 642 MB an epoch | 1.0 to 1.1 MB | Three nodes, 333 transfers/s, four epochs of 24 s, whose blocks took 1.2 MB each |
| A block stores only its changed chunk roots | 78 kB | 36 B for each changed chunk | Computed |
| The whole tree is hashed on all cores | A restart in 7.4 to 7.9 s | 2.9 to 3.1 s | 4 cores, warm page cache, 3 alternating runs |

**Not solved.** Three nodes with 3 s slots and 333 transfers/s ran once each beside other work. The p99 was 1.41 s with 10 million accounts and 1.94 s with 100,000, so noise decides and the target of 1.25 times is not shown. A node wrote 3,200 and 4,100 bytes a transfer, with its log and held transfers, against 128 in its blocks. The likely cause is that each segment commits several pages of SQLite three times. The states of a stall's head are still whole.

## Writes with segments

`BenchmarkSegmentOfFullNetwork` counts the bytes written for a segment of 16 kB, without the sender index and states.

| SQLite's page size | kB a segment |
|---|---|
| 4,096 | 149 |
| 1,024 (chosen for new stores) | 95 |
| 512 | 80; not chosen for its deeper trees, whose reads were not measured |

CPU time was the same. On three nodes at 333 transfers/s, a node without a bank then wrote about 5 bytes for each byte of transfers, after subtracting its two state files. The bank's node wrote 27 more, for the fsyncs of its submissions.

**The target of three is missed, and a redo log in front of SQLite would not meet it at this load.** A segment has three durable points: its offer, its certificate and its finality. Each writes at least one page of data and one of the commit count (NODE-STORE-3). With the block itself that is 45 kB, before any index.

A flush of the sender index now releases the store after every 1,024 rows, since under load it took 60 to 140 ms of each slot, in which no segment could be stored. Its effect on latency was not measured.

With 10 million accounts and epochs of four slots, the p99 over 18 slots was 0.464 s, and 0.46 to 0.47 s in each third. With 100,000 accounts it was 0.482 s over 14 slots. Each is one run of three nodes. The first was ended before the reference had checked its history, so its figure is from the recorded answers. A killed node was ready 4.4 s after it had opened its store.
