# coot: the store, and memory in a stall

## Problem

Every collection in memory needs a limit that does not depend on finality, every byte read from disk must be checked, and a transfer must be found by sender and nonce on the unfinalized chain too.

## Choices

**No key-value store for the transfer index.** Earlier library measurements gave 37 ms a slot for bbolt and 10 ms with 79 MB for Badger. The index is instead sorted runs that follow the append-only block log. It indexes every branch and asks at lookup whether a block is canonical, so a reorg and a crash need no index writes. In a 60-node profile it did not reach the 0.8% threshold. Its cost is at lookup: 10,000 finalized ids took 340 ms, three times the best client's. The guess was that opening a segment file for each explains it. `BenchmarkFindTransfer` (37 µs) says that opening is a fifth and the index's page reads a third, so a page cache seemed necessary. Sorting the ids was enough: one ascending pass over each run and each block reads every page once. In alternating runs an id took 33, 28 and 34 µs before, and 1.1, 1.8 and 1.8 µs in a batch of 2,000.

**The block tree is in bbolt, not in memory.** A tree in memory grows by 400 bytes a block for as long as a stall lasts. Committing bbolt for each import would add two fsyncs before a vote. So one write transaction stays open, reads go through it, and it is committed at finality or after 32 blocks; after a crash the block log's tail is read again. Two traps:

- `Cursor.Prev` returns nil on a leaf that the open transaction has emptied, although smaller keys exist. Found by reading bbolt's source; a test covers it.
- A truncated file gives SIGBUS in `bbolt.Open`. Found by the damaged-disks scenario. `debug.SetPanicOnFault` turns it into an error.

**Checksums for each 1 KiB page, not each record.** A status query reads 129 bytes of a block of up to 68 MB.

**A watermark beside the held log.** A torn write and damage to the last record look the same. The watermark is written after each fsync and never synced itself, so it is never ahead, and damage before it is fatal.

## Memory in the stall-short scenario

10 nodes, 500 ms slots, 1,000 transfers a block, 200 slots with 40% of the stake partitioned; anonymous memory of a node with its signer. One run each.

| | Peak | Ratio to the healthy peak | Slots until finality resumed |
|---|---|---|---|
| Queues rebuilt in memory after a reorg, `GOGC=50` | 218 MiB | 2.92 | 36.8 |
| Backlog on disk, heap limit from the live size | 146 MiB | 2.11 | 15.2 |
| The same with smaller scratch buffers and headroom, at a load average of 139 | 156 MiB | 1.87 | 33.5 |

The first two changes were measured together, and the machine's load differed. In the first and third runs, finality resumed after more than the limit of 16 slots. The logs show short reorgs throughout the drain, so blocks of 10,000 probably took more than a 500 ms slot on the saturated machine; a quiet machine has not confirmed that. In the second run memory is flat through the stall itself: 56 to 69 MiB before it, at most 77 MiB during it. The peak comes after healing, while blocks of 10,000 drain the backlog, ten times the healthy size. Even a node that joined late and holds no transfer reaches 89 MiB then, and a proposer's 65,536 candidates add 11 MB before slack.

### The peak after healing

10 nodes on two cores each, 1 s slots, 2,000 transfers a block, with a heap profile at each new peak. The ratio was about 2 before these changes. One run each; the megabytes are from the profiles, and the changes of one row were measured together.

| Changes, cumulative | Peak | Ratio | Slots until finality resumed |
|---|---|---|---|
| 2 T candidates instead of 65,536, verified one part at a time; one window for all members' queues; digests of resubmitted transfers (3 MB to 1.1); blocks in parts (15 MB of gossip buffers to 3); less heap growth when spans are fragmented | 99 MiB | 1.42 | 6.4 |
| One large status query at a time (up to 13 MB); submissions in parts (12 MB); snapshots of stalled checkpoints, so that resuming replays nothing | 91 MiB | 1.34 | 10.5 |

The healthy peak fell to 68 MiB meanwhile, so the allowance is 17 MiB. The guess was that full blocks cause the peak. It is in the two seconds around the reorg, when a node has three unrelated states of 8 MB, the banks query and resubmit everything, and garbage from fast imports survives a collection.

The profiles of the second run and of a starved one led to three more changes:

- One resubmitted transfer made its sender's log look like a branch, so every block ran the longest-chain search over that sender's backlog (7.6 MB). A run of duplicates is now checked by its last link.
- The state cache kept the orphaned head while the pool was reloading (8 MB).
- A replayed state shared almost nothing with the head (19 MB for two). It now takes the head's equal subtrees.

Freeing the grandparent's state at each import was tried and removed: it saves one block's changes, but a fork two blocks deep then costs a snapshot load and a replay. Two runs with it, at a lowered priority under load averages of 600 to 1,500, missed many slots, needed 40 and about 100 slots to resume, and peaked at 110 and 105 MiB without the signer. How much of that was the starvation was not separated. The slower of the two ended with 35,619 transfers not yet final.

Starvation also showed a feedback loop. Three imports on the head's branch evicted the state of the branch that was being fetched. Its next block then cost a replay from the fork, during which more imports queued up. The tip of a growing side branch now stays cached.

The next run's allocation profile showed a second brake on catching up: on a node with a backlog, every import waited for up to three scans of the held log, and every part of a resubmission caused three more. That node collected 650 times in 30 s. Imports no longer wait for the pool, and a scan has a fixed buffer.

| Further changes, one run each | Peak | Ratio | Slots until finality resumed |
|---|---|---|---|
| The three changes above and the side branch's tip | 91 MiB | 1.31 | 6.4 |
| Imports independent of the held log. From here on without the profiler, which has its own memory | 81 MiB | 1.14 | 6.3 |
| The same again, with dead branches pruned | 89 MiB | 1.26 | 7.1 |
| The same with the earlier, larger heap growth (rejected) | 100 MiB | 1.42 | 4.4 |

At 60 mixed nodes the ratio was 1.32, on nodes that met forks of full blocks. States were 32 to 36 MB there, because a full block copies 4 MB of the tree. Three changes, measured together on 50 nodes with a 70-slot partition, lowered the median node's peak from 74 to 68 MiB without its signer, but not the highest (83 and 84):

- A replay edits one draft for all its blocks and hashes once.
- The cache evicts before a post-state is computed instead of afterwards.
- The heap grows by a fifth of the live heap beyond 40 MiB. This replaced the discount for fragmented spans, which gave the most room just when the live heap was largest.

One run of 60 mixed nodes then peaked at 81 MiB, a ratio of 1.17.

The smaller heap growth has a price: in an overloaded network of 600 nodes, collections took 15% of the CPU.

### The drain in stall-one-hour

The scenario failed with a peak of 94.7 MiB, 1.35 times the healthy 70.4. **This is not fixed, and the hour has not been repeated.** The peaks are in the drain, mostly in slots in which the node's member proposes. The guess was the forwarders' receive buffers. In heap profiles of 10 nodes (1 s slots, 4,000 transfers/s, a 55-slot partition) they were at most 3.3 MB of 51 to 74. States were 25 to 46 MB, concurrent submissions up to 19 (with four members on each node) and the queues up to 5.

Replaying the hour's blocks in one process gave a live heap of 25 to 27 MiB in the drain, nearly all states: with a checkpoint every 32 slots, the finalized state shares little with the head. 20,000 candidates added 4 to 5 MiB.

A built block had its transfers twice, decoded and encoded. They now alias the encoding, as do those of a block to confirm or publish. In the replay, the live heap after a build fell from 36.1 to 34.7 MiB. On the 10 nodes that is within the noise: the peak went from 97.5 to 91.0 MiB on four cores with the profiler, and from 79.8 to 81.0 on seven cores with a 50-slot partition. Those are single runs, and include the eviction below.

With `slots_per_checkpoint: 1`, a cached state that finality has skipped was never evicted, because the cache no longer overflowed. Evicting it lowered the live heap of 5 nodes from 26 to 30 MiB to 18 to 23, and their peak from 65.2 to 61.1 (one run each). It changes nothing in the replay of the hour. It lowers the healthy peak but probably not a stall's, so it could raise the ratio in `full-network-failures`, which was not run. We first removed it again for that reason. That was wrong: a leak that raises the healthy peak only flatters the ratio. The eviction is in the code.

Not tried: keeping the finalized state on disk (up to 8 MB), limiting concurrent submissions, and releasing the previous queues during a reload.

## CPU time and memory while diverged

In `full-network-failures`, all 200 coot nodes are diverged from slot 10 to 30. A node's CPU time was 170 ms a slot until slot 19, 510 to 550 ms from slot 24, and above 300 ms until slot 47. Its anonymous memory rose from 51 to 68 MiB.

The guess was that a diverged node's live heap grows to the soft limit, so that the collector runs without pause. That was wrong. On 30 and on 120 nodes the live heap fell from about 22 to 16 to 19 MB while diverged, and collections were 6 to 9 s apart. At 600 nodes, CPU time also rose two slots before memory did.

The signers' logs had the cause. A signer without a usable coot node tries the next one in each slot. The first ten are in its own subnet, and from slot 20 on they are not. A diverged node subscribed to the subnet of every signer that attached, for 9 slots, and three attach in each slot. So it verified and relayed the votes of up to 20 subnets instead of one, and dialled peers in them. A diverged node refuses signers (FC-DIVERGE-2), so it now adds no subnet for one that attaches meanwhile.

120 nodes, which have 4 subnets, with 4 s slots and 2,000 transfers a block; diverged from slot 8 to 26. One run each. Subnets are one node's; CPU time is the mean for a node and its signer, with heron's in parentheses.

| Slots | Subnets before | Subnets after | CPU ms a slot before | CPU ms a slot after |
|---|---|---|---|---|
| 11 to 16 | 1 | 1 | 133 (143) | 153 (166) |
| 19 to 24 | 4 | 1 | 185 (142) | 152 (151) |
| 29 to 36, ready again | 4 | 4 | 201 (155) | 204 (157) |

The last row remains: GOSSIP-3 requires the subnets of the signers that are attached when the node becomes ready, until 8 slots after they have gone. The change was not measured at 600 nodes.

## Disk

Retention deletes whole segments, so they went from 16 MiB to 4 MiB. A replaced snapshot is deleted before its successor is written, because all nodes reach that 7.8 MB peak in the same slot. The first version of this could delete the only base of the finalized state when that block itself became a checkpoint after a gap; a test covers it. A transfer takes 133 bytes, 80 of them a signature and a reference that do not compress, so the format stayed.

Dead branches are found by the time of their last import, not by their slots: a branch that is being fetched after an hour's partition has only old slots. Locations rise with time, so one remembered location for each sweep replaces a timestamp for each block.

## What a review found

A model-labelled review of the first complete version found five serious defects, none of which the vectors, the simulation or the scenarios had shown: a peer could repeat a known block for ever; any read error, a transient one too, deleted a snapshot; an unsigned block could cause a long replay; reading the queues cost more as a stall went on; and inserting candidates in descending order was quadratic. The first three have regression tests.

The differential fuzzer found the one wrong answer. The checkpoint of an epoch was the head's chain's latest block up to the epoch's start. The finalized block can be older than that start, and then this block is not finalized.

## An epoch's writes on a shared disk

On 600 nodes with one disk, imports took 4 to 12 s in each epoch's first slot: all nodes wrote their snapshots together. Each node now does its bulk writes and deletions at a phase from its key, and keeps the previous durable snapshot until then. One run of 12 old and 12 new nodes side by side, with 2,000 transfers a block; 600 nodes were not measured.

| | Old | New |
|---|---|---|
| Most MB that the 12 nodes wrote in a slot, in two epochs | 112, 156 | 39, 24 |
| MB a slot of a node without a bank | 0.67 | 0.67 |
| Median peak of anonymous memory, MiB | 48.5 | 52 |

The new figures include packing the waiting state, which was not measured by itself. Of the 0.67 MB, the block is 0.27 and the snapshot 0.25. Not tried: snapshots without the unchanged keys and validators, which need a new format; pacing the write. Table rows are still pruned in the commit that finalizes the epoch.

## Snapshots as deltas

With 10 million accounts, each epoch packed and wrote 644 MB.

| Option | Verdict (computed, for the standard load) |
|---|---|
| No snapshot in most epochs; replay the blocks | A restart would replay more than NODE-STORE-4 allows |
| Write the changed chunks | Recipients are spread, so nearly every chunk changes |
| One cumulative delta on a base | Its size grows in each epoch: about 67 MB an epoch on average, against 8.5 MB of blocks |
| A chain of deltas of changed words, whole again after 64 | Chosen. The whole state adds 10 MB an epoch; reading a chunk opens up to 65 files |

A delta comes from comparing two Merkle trees, so it costs what changed. The earlier state must stay in memory for that, which would double a small state, so states below 32 MiB are still written whole. A large file is fsynced every 4 MiB, so that votes do not wait behind it; that was not measured.

Three nodes with 10 million accounts, 333 transfers/s and epochs of 4 slots, one run: the first snapshot had 644 MB, and each of the next four 0.52 to 0.53 MB, for 1.1 MB of blocks. All 39,634 transfers became final. The checker's replay was stopped after five minutes, so that run has no verdict and no p99.

A restart from that store, on four cores of an overloaded machine, took 7.6 to 8.8 s. Appending without a walk of the tree for each account made it 5.9 to 6.2 s, against a target of 5. Hashing is over half of its CPU time.
