# heron: memory under a backlog

**Problem.** A stall's peak must stay within 1.25 times the healthy peak. The stall itself is flat. The peak comes in the ten slots after a partition heals, when one side's transfers return to the queues and blocks go from 2,000 to 10,000 transfers.

All runs have 100,000 accounts, 2,000 transfers/s and a partition, on a loaded machine, one run each. Peaks are the anonymous memory of a node with its signer.

| Build | Network | Peak, MiB | Ratio |
|---|---|---|---|
| `GOGC=50` | 10 nodes, 0.5 s slots, 200 slots apart | 237 | 3.16 |
| A budget for the collector, one forwarded batch verified at a time, smaller shards, no fetch of the losing branch | 5 nodes, 1 s slots, 90 slots apart | 113 (node alone, sampled) | 1.33 |
| The same | 6 nodes, 1 s slots, 130 slots apart | 156 | 1.62 |
| Also loaded states that share pages, the vector verifier and fewer forwarded batches | The same | 137 | 1.42 |

The networks differ and the changes were made together, so the rows do not give each change's gain. All of them miss the target. During the 130 slots of the third run, each node stayed between 71 and 90 MiB.

The live heap at that run's peak was 79 MB: 48 MB of state pages, 11 of queues, 8 of forwarding and selection buffers, and 12 of everything else. The states are the head, its parent, the finalized state, the other branch's tip, a built block and a checkpoint, and with full blocks they share few pages.

## Shrinking what grows

These runs are `stall-short.yaml` with 10 heron nodes and a sampler of heap profiles, one run each.

| Build | Load average | Peak, MiB | Ratio |
|---|---|---|---|
| Smaller pages, queues on disk, candidates limited to two blocks | about 600 | 123 | 1.26 |
| Also a memory limit, one malloc arena, memtables of 2 MiB, status queries in parts, and blocks broadcast in parts | 40 to 200 | 90 | **1.13** |

The first run also missed the limit on resuming finality, with 29 slots; the second took 7. The changes within a row were made together, so their shares come from the profiles:

- **States** fell from 48 MB to 24 ([heron-state.md](heron-state.md)).
- **Queues** keep a 32-byte hash for each transfer, and read the transfer when it is forwarded or proposed. A healthy node reads nothing, because up to two blocks stay in memory. They fell from 11 MB to 3 or 4.
- **Candidates** that the limit would drop are dropped before verification, but only verified ones evict others.
- **Memory outside Go** grew from about 10 to 27 MiB in the first run, although Pebble's limits are fixed. It stayed at 3 in the second, with one glibc arena, a fixed mmap threshold and the smaller memtables. No heap profile shows this part.
- **Status queries** held 14 MB on the node of the largest bank, which asks for 10,000 ids in several requests at once. Results are now written 512 at a time. In the second run the bodies still held 7 MB; they are now released once parsed, which was not measured again.
- **Whole-block gossip frames** held up to 21 MB in libp2p's buffer pool in the first run, and were not among the largest items in the second.

## The collector

With a fixed `GOGC`, headroom is a multiple of the live heap, so it is largest exactly at the peak. The first design set the percentage four times a second for a heap of 56 MiB. It lagged: a live heap that jumped to 57 MiB got a goal of 85, and up to 25 MiB of free pages stayed resident.

A fixed memory limit takes up to half of the CPU once the live heap exceeds it. heron therefore sets the limit after each collection: 72 MiB, or 15% above the live heap if that is more. The runtime also returns free pages to meet it. Part of the good ratio is that a healthy node uses this budget too. That is no more than Go's default takes: at 2,000 transfers a block, nodes with the limit and with `GOGC=100` both had 63 to 68 MiB.

The budget grows with `max_transfers_per_block`. With 3 KiB a transfer, a node at 16,667 transfers/s took 261 MiB and 1,812 ms a slot, against 167 MiB and 1,902 ms for the first design without the other changes (one run each). That is too much memory for at most 5% of CPU time, so it is now 1.5 KiB, which was not measured.

## Options not taken

Dropping the other branch's tip at a reorg saves 4 MB, but each switch back would replay that branch.

## An hour's backlog

10 nodes of three clients on 8 cores, with 1 s slots, took 1.2 million transfers during a partition of 200 slots. One run each; figures are for heron with its signer.

| Build | Machine | Blocks of 10,000: ratio | Blocks of 50,000: peak, MiB |
|---|---|---|---|
| Before; interrupted in the drain, and without the signer | Saturated | 1.55 | 155 |
| One prepared state, idle tips dropped after 4 imports, shards of a fifth of the block limit, one block of queued transfers in memory, 10% headroom | Saturated | 1.45 | 167 |
| Also previews that share their block's memory, no cached encoding of a built block, one allocation for a forwarding list, and room for 4,096 more queued transfers | Less loaded | **1.18** | **119** |

The machine's load differs, so the last row does not give its changes' gain. A starved node holds more blocks at once, and may still miss both limits. The largest items were copies of a block's transfers: up to 23 MB of selections, 29 of forwarding lists and previews, and 15 of assemblies.

`stall-short.yaml` had a ratio of 1.16 with 10 nodes before these changes, and 1.10 with 60 nodes after the second row's. In the latter, heron took 64 ms a slot before the partition and 48 in it, and every transfer became final.

**CPU time in the stall.** The release of held transfers scanned every sender's backlog on disk in each slot; it now runs only for a new finalized state. In the last row, the stall's last quarter still took 1.55 and 0.90 times the CPU time of its first. Blocks filled up meanwhile, which explains much of that. But between two profiles 100 slots apart, Pebble's compactions grew by 25 ms a slot and the collector by 20, of 119 in all.

A smaller base level ([heron-store.md](heron-store.md)) reduces the first part. The collector's part rises as full blocks bring the live heap near its limit, and remains. These runs also differ by the deferred snapshot, which holds one more state. There is one run of each, with another network on the same 8 cores for part or all of it.

| Block limit | CPU growth, before and after | Memory ratio, before and after |
|---|---|---|
| 10,000 | 1.39, 1.22 | 1.31, 1.32 |
| 50,000 | 1.29, 1.29 | 1.99, 1.47 |

All miss the limits of 1.2 and 1.25, and both later runs had their peak during the stall. `stall-short.yaml` with 10 nodes had 1.14 during the stall and 1.16 in all.

## With segments

One run each, of heron nodes on eight cores, with the default block limit and 40% of the stake cut off. Nothing was changed for them.

| Network | Largest block | Ratio in the stall | Peak, MiB | Slots until finality |
|---|---|---|---|---|
| 10 nodes, 1 s slots, 2,000 transfers/s, 120 slots apart, with equivocation, restarts and 3 joiners | 23,871 | 1.21 | 109 | 15.0 |
| 5 nodes, 2 s slots, 34 slots apart, 10,000 transfers/s in 30 of them | 50,000 | Not comparable | 158 | 9.9 |

No joiner returned to syncing. Both limits are near. Finality waited for the minority's import of the other branch, which took 10 of the first run's 15 slots. Three heap profiles at the second run's peaks had 40 to 50 MB of states, 5 to 16 of Ed25519 batches, 3 to 14 of forwarding lists, and up to 12 of submissions. The batches are that large because all shards of a block run at once when there are enough cores. Running fewer at once would slow every large block, and was not tried.
