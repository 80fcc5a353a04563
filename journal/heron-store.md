# heron: the store and the tree

**Problem.** Nothing acknowledged or offered may be lost in a power loss, a damaged disk must not give a wrong answer, and memory must not grow while finality stalls.

## Decisions

- **Blocks go in segment files, not in Pebble.** A status query then reads 128 bytes instead of a block, and compaction never rewrites blocks. A block is fsynced before its entry is written, so the log needs no ordering against the files. It costs a second fsync a slot.
- **The index has one entry for each sender and block,** with 8 bytes for each transfer: position, result and a checksum. Without the checksum, a flipped bit in a block would turn `settled` into `superseded`. An entry names its block by slot and offset, so a reorg or a checkpoint sync invalidates entries without deleting them. That is what lets a checkpoint sync be one atomic batch. After 3.9 million transfers, segments took 129 bytes a transfer, and Pebble 36 with the held transfers of a quarter of them.
- **The tree is on disk, with a child count in each entry.** Memory has only the tips: a child outranks its parent, so the head is always one. Every single write leaves a consistent tree, and there is no repair code.
- **A snapshot for each epoch checkpoint** serves joiners and bounds the replay. Writing only changed chunks would save nothing: evenly spread recipients change every chunk in every block.

## What failed

- **Pebble's log.** I assumed that `FormatWALSyncChunks` tells damage from a torn write. It does so except in the last 32 KiB, where one flipped bit silently dropped 97 of 100 acknowledged transfers; an independent review found it. Each fsync now has a number, in the log and afterwards in a file of its own. That file needs no fsync, because it may only lag.
- **Any read error counted as damage,** so running out of file descriptors would have deleted a good snapshot. Errors of the operating system are now fatal and delete nothing.
- **The checkpoint of an epoch** was looked up on the head's chain without a limit at the finalized block. If a proof arrives before its blocks, that can name an unfinalized block.
- **Two recent states were not enough.** With `slots_per_checkpoint: 1`, every block of a catch-up replayed its grandparent, which its proof finalizes: 3% of the import. And after a partition, two gossiped blocks in a row would evict the tip of the branch being fetched, so that the next fetched block replays that whole branch. The cache now keeps states by role.
- **Fetching every orphan's chain.** After a partition of 200 slots, nodes on the winning side began to import the whole losing branch, in the only fetch task. An orphan that the head outranks is now held but not fetched.
- **Serving only between imports** let a busy server run its requester into the 5 s timeout. The wait is now at most a sixth of a slot.
- **Proofs of possession** were checked one at a time, and a change with 1,024 validators took 6 to 7 s to import on a loaded machine although gossip had validated it. They are now checked in one batch, with a cache of their own and under one lock.

## Disk space

In a stall at 600 nodes with `--retain-epochs 2`, a store took 89 MB: five snapshots of 8 MB, 21 MB of Pebble and 31 MB of blocks.

- **Logs.** Pebble keeps four logs, each preallocated to 110% of a memtable. Memtables of 2 MiB instead of 4 save 9 MB. The compaction threshold was doubled with them, so a compaction follows the same number of bytes.
- **Snapshots.** The third unfinalized one matters only if the head enters a new epoch just as finality resumes. It is now kept only then, which saves 8 MB. With only one, the end of every stall would replay the whole stall for the previous checkpoint.
- **Holes.** A pruned block stayed until all 32 slots of its segment were pruned, and an orphaned one forever without retention. Both are now punched out of the file. Rewriting a segment would work on every system, but it changes the offsets by which index entries name their blocks.

A healthy store with 16-slot epochs and 2,000 transfers a block then took 36 MB after about 50 slots: 15 of snapshots, 11 of Pebble and 10 of blocks.

## Held transfers in a log

Pebble wrote 680 to 910 bytes for each held transfer, because compactions rewrote rows that are deleted two slots later; a prototype log wrote 175 to 235. Held transfers now go to an append-only log of 160 bytes a transfer and 8 a record, with a segment for each slot. Those are the format's sizes: the bytes that reach the device were not measured again.

A segment whose transfers are final is deleted unread. A restart, a reorg, a conflict or six slots without finality need lookups by id, so the log was then copied to Pebble; [a later change](heron-capacity.md) limits that to the affected senders. That keeps memory flat in a stall and keeps the released rows readable, but a stall pays for both writes. On a saturated core without finality, the maintenance that copies took 10% of the CPU time.

## Compaction in a stall

Held transfers and index entries are keyed by sender, so each compaction of L0 rewrites the whole base level, which Pebble lets grow to 64 MiB. A store alone took 2,000 indexed and about 400 held transfers a slot. These are its milliseconds of CPU time a slot, from one run with all settings side by side.

| L0 threshold, base level, multiplier | Slots 1–150 | 451–600 | 1,051–1,200 | A held lookup, µs |
|---|---|---|---|---|
| 8, 64 MiB, 10 (before) | 8.2 | 24.3 | 26.3 | 16 |
| 8, 8 MiB, 10 | 7.2 | 12.7 | 14.3 | 25 |
| **8, 4 MiB, 4** | 8.6 | 11.0 | 12.2 | 21 |
| 16, 64 MiB, 10 | 6.9 | 14.6 | 17.0 | 45 |
| 16, 16 MiB, 5 | 6.9 | 10.2 | 9.6 | 55 |

The chosen row's worst 150 slots took 15.6 ms, and its cost still grows with the number of levels. A higher threshold doubles the cost of a lookup, which a backlog needs for each transfer. Blocks of 16 KiB gained little.

A status query searches every generation of the index, and a stall added one for each retention period. Their length now doubles while none is pruned.

## Snapshots on a shared disk

With 600 nodes on one disk, imports took 4 to 12 s in each epoch's first slot, when all wrote their snapshots. The node key now selects a slot in the epoch's first three quarters, and a snapshot is fsynced after each MiB. In a network of 10 nodes, heron's four wrote theirs over 15 slots. The checkpoint's state stays in memory until then. The gain on 600 nodes was not measured here.

## Known limits

The index entries of orphaned blocks stay, and so do their bytes on a system without hole punching. A reorg to a branch that forked before the two latest unfinalized snapshots replays from the finalized state.
