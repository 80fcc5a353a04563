# coot: the store, and memory in a stall

## Problem

Every collection in memory needs a limit that does not depend on finality, every byte read from disk must be checked, and a transfer must be found by sender and nonce on the unfinalized chain too.

## Choices

**No key-value store for the transfer index.** Earlier library measurements gave 37 ms a slot for bbolt and 10 ms with 79 MB for Badger. The index is instead sorted runs that follow the append-only block log. It indexes every branch and asks at lookup whether a block is canonical, so a reorg and a crash need no index writes. In a 60-node profile it did not reach the 0.8% threshold. Its cost is at lookup: 10,000 finalized ids took 340 ms, three times the best client's. The guess was that opening a segment file for each explains it. `BenchmarkFindTransfer` (37 µs) says that opening is a fifth and the index's page reads a third, so it would take a page cache, and none was added.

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

The first two changes were measured together, and the machine's load differed. In the first and third runs, finality resumed after more than the limit of 16 slots. The logs show short reorgs throughout the drain, so blocks of 10,000 probably took more than a 500 ms slot on the saturated machine; a quiet machine has not confirmed that. In the second run memory is flat through the stall itself: 56 to 69 MiB before it, at most 77 MiB during it. The peak comes after healing, while blocks of 10,000 drain the backlog, ten times the healthy size. Even a node that joined late and holds no transfer reaches 89 MiB then, and a proposer's 65,536 candidates add 11 MB before slack. **The target of 1.25 is met in the stall and missed in the drain.**

## What a review found

A model-labelled review of the first complete version found five serious defects, none of which the vectors, the simulation or the scenarios had shown: a peer could repeat a known block for ever; any read error, a transient one too, deleted a snapshot; an unsigned block could cause a long replay; reading the queues cost more as a stall went on; and inserting candidates in descending order was quadratic. The first three have regression tests.

The differential fuzzer found the one wrong answer. The checkpoint of an epoch was the head's chain's latest block up to the epoch's start. The finalized block can be older than that start, and then this block is not finalized.
