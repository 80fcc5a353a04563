# heron: memory under a backlog

**Problem.** A stall's peak must stay within 1.25 times the healthy peak. The stall itself is flat. The peak comes in the ten slots after a partition heals, when one side's transfers return to the queues and blocks go from 2,000 to 10,000 transfers.

All runs have 100,000 accounts, 2,000 transfers/s and a partition, on a loaded machine, one run each. Peaks are the anonymous memory of a node with its signer.

| Build | Network | Peak, MiB | Ratio |
|---|---|---|---|
| `GOGC=50` | 10 nodes, 0.5 s slots, 200 slots apart | 237 | 3.16 |
| A budget for the collector, one forwarded batch verified at a time, smaller shards, no fetch of the losing branch | 5 nodes, 1 s slots, 90 slots apart | 113 (node alone, sampled) | 1.33 |
| The same | 6 nodes, 1 s slots, 130 slots apart | 156 | 1.62 |
| Also loaded states that share pages, the vector verifier and fewer forwarded batches | The same | 137 | 1.42 |

The networks differ and the changes were made together, so the rows do not give each change's gain. **The target is missed.** During the 130 slots of the third run, each node stayed between 71 and 90 MiB.

The live heap at that run's peak was 79 MB: 48 MB of state pages, 11 of queues, 8 of forwarding and selection buffers, and 12 of everything else. The states are the head, its parent, the finalized state, the other branch's tip, a built block and a checkpoint, and with full blocks they share few pages.

## The collector

With a fixed `GOGC`, headroom is a multiple of the live heap, so it is largest exactly at the peak. heron instead sets the percentage four times a second so that the heap may grow to 56 MiB, within 15% to 100%. Part of the better ratio is simply that a healthy node now uses that budget: at the standard load it has about 66 MiB of anonymous memory, and 78 with its signer. A memory limit was rejected because the collector takes up to half of the CPU once the live heap exceeds it, which large blocks do.

## Options not taken

- Dropping the other branch's tip at a reorg saves 10 MB, but each switch back would replay that branch.
- Keeping queued transfers only on disk saves 160 bytes each, and costs a seek for each sender in each slot.
