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

## Wrong guesses, found by a model's review of the code

- I deleted, at start-up, the checkpoint states above the finalized *block*. A state can be written for a later epoch whose checkpoint is that same block. A crash before the record's commit then made the node report the wrong checkpoint for the older epoch. The bound is now the finalized epoch's first slot.
- I treated every read error at start-up as damage and deleted the file. Only a wrong checksum or a short or missing file is damage.
- I assumed that a failed `SELECT` leaves SQLite's open transaction alone. It may roll it back, so every database error is now sticky.
