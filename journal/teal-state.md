# teal: one mutable state, and what its undo log must hold

## Problem

teal has one state that blocks change in place. A reorg must restore an earlier one, the API must answer from the finalized one, and none of that may grow in memory during a stall. A block of 2,000 transfers changes about 2,800 accounts.

## The undo log

| Option | Bytes for each block (computed) | Outcome |
|---|---|---|
| The old 64-byte record of each changed account | 190 kB, three quarters of the block itself | Not built |
| Only the old balance, nonce and `previous_hash` | 80 kB | Not built |
| Nothing for transfers | 0, and about 7 kB for the core's scalars and participation at 600 groups | Chosen |

A transfer names the nonce and the `previous_hash` that it replaced, and the block records its result, so the block is its own undo log when it is read backwards. Reverting hashes nothing. Only evidence and operations need entries, and the registry is stored only with a block that changes it. Undo logs are rows of SQLite, so a reorg of any depth needs the memory of one block.

Version 3 added one exception: a recorded reference evicts the oldest of its window, which the block does not name. The undo log keeps each evicted entry. `TestReorgAndRestartRestoreEvictedReferences` reverts a whole window, also after a restart.

## The finalized state

| Option | Why not |
|---|---|
| Rewind the one state for each query or snapshot | The cost grows with the stall, under the node's mutex |
| An overlay of the accounts changed since finality | In a stall it grows to the size of the state anyway |
| A second state with its own tree | 7.7 MB more for 100,000 accounts, only to get chunk roots once an epoch |

Chosen: a second copy of the records with no tree, advanced by replaying finalized blocks without signatures. Each block's row has the chunk roots of its post-state (1 kB), so a manifest needs no hashing. The replay was 0.8% of a node's CPU in a profile at 16,667 transfers/s.

Every node writes a checkpoint's state at the same moment, so the newest file is not fsynced; the one before it is, an epoch later, when the kernel has long written it.

## A long competing branch

While a node fetches a branch that does not outrank its head yet, submissions need the head's state and imports need the branch's. Moving one state back and forth costs time quadratic in the depth. A branch more than 8 blocks away therefore gets a copy. The first version gave the copy its own tree (15 MB in all); it now borrows the head's and marks the records that differ (7.8 MB). See [teal-memory.md](teal-memory.md).

## Overlays replace both copies

With 10 million accounts the two copies and the tree were 1.9 GB, and the process 3.1 GiB. I had rejected an overlay because a stall makes it as large as the state. That is its worst case, and the copy's only case.

| Design | Both overlays after a 200-slot stall, 100,000 accounts |
|---|---|
| Two copies (computed) | 12.8 MB |
| Whole records in a Go map | 16 MB |
| Only balance, nonce and `previous_hash`, behind an array of positions (chosen) | 6.5 to 7.4 MB |

`BenchmarkAlternatingBranches` imports blocks of 333 transfers on two branches 32 to 52 blocks deep, and every second block is a reorg. CPU time of 104 imports, three alternating runs on a loaded machine:

| Design | Seconds | Allocated for each block |
|---|---|---|
| A copy that borrows the head's tree, dropped at a reorg | 1.52, 1.71, 2.01 | 6.3 MB |
| An overlay with its own tree from height 3, swapped at a reorg | 1.40, 1.48, 1.56 | 0.9 MB |
| The swap also exchanges those levels and marks the lower ones as stale (chosen) | 1.14, 1.21, 1.35 | 1.2 MB |

The second row was a wrong guess: rehashing the difference cost what the replay had. In the last row a block takes 9 to 11 ms instead of 19 to 25.

A tree over more than 2^20 records starts at height 2: 16 bytes a record instead of 64, for 22 more hashes a changed account. Genesis accounts stay encoded, and a checkpoint sync or a restart assigns the new records to the existing state, which rehashes only those that differ. Together these give 780 MiB for an idle node with 10 million accounts, and a peak of 1.29 GiB while it computes genesis.

## Wrong guesses, found by a model's review of the code

- I deleted, at start-up, the checkpoint states above the finalized *block*. A state can be written for a later epoch whose checkpoint is that same block. A crash before the record's commit then made the node report the wrong checkpoint for the older epoch. The bound is now the finalized epoch's first slot.
- I treated every read error at start-up as damage and deleted the file. Only a wrong checksum or a short or missing file is damage.
- I assumed that a failed `SELECT` leaves SQLite's open transaction alone. It may roll it back, so every database error is now sticky.
