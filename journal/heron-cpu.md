# heron: CPU time of a slot

**Problem.** On 600 nodes at 2,000 transfers a block, a node and its signer took about 100 ms a slot, against a target of 78.

**Method.** One network of 200 nodes of three clients on 8 cores (Zen 4), with 6 s slots, 333 transfers/s and `retain_epochs: 2`. The 53 heron nodes that serve no bank were restarted in interleaved groups, one build for each, and `perf` sampled user and kernel stacks at 999 Hz. So the builds ran side by side on the same blocks.

## The profile

Milliseconds a slot over one whole epoch, 17 or 18 nodes a column.

| Work | Before | After | After, without `SCHED_BATCH` |
|---|---|---|---|
| Ed25519 of the block | 19.7 | 13.0 | 14.1 |
| Applying transfers | 1.7 | 1.4 | 1.5 |
| State root | 3.8 | 3.3 | 3.6 |
| Roots of parts | 1.0 | 0.8 | 0.9 |
| BLS | 10.7 | 10.4 | 10.8 |
| Store: blocks, index, pruning, snapshots, fsync | 10.1 | 8.0 | 8.4 |
| Grid and signers, with their sockets | 7.4 | 6.1 | 6.1 |
| yamux, TLS and TCP of the peer port | 3.4 | 2.7 | 2.7 |
| Gossipsub | 1.8 | 1.4 | 1.3 |
| Statuses, haves and part scheduling | 2.0 | 1.6 | 1.7 |
| Scheduler and epoll | 3.8 | 3.4 | 3.6 |
| The runtime's monitor thread | 2.5 | 1.4 | 1.5 |
| Garbage collection | 1.3 | 1.1 | 1.0 |
| Forwarding, building and handshakes | 1.9 | 1.4 | 1.8 |
| API, polled by the scenario runner | 1.3 | 1.4 | 1.3 |
| Ticks and the rest | 1.1 | 0.9 | 0.9 |
| **Total** | **73.5** | **58.2** | **61.2** |

By the kernel's CPU clocks, the medians of three consecutive minutes were 84.1, 82.5 and 67.4 before, and 67.8, 64.0 and 56.5 after. That is 16 to 22% less, short of the quarter that was the goal. Before the changes, a node that serves a bank took 119 ms, 27 of them in the API. 600 nodes were not measured.

## Each change

| Change | Gain by itself |
|---|---|
| Signed digits, aligned buckets and scratch, and squares without spills | Ed25519 from 20.7 to 17.5 ms |
| Products without spills | Ed25519 from 15.3 to 13.0, in two consecutive profiles |
| Raw socket calls on both ports | Monitor from 2.9 to 1.3, peer port from 3.1 to 2.7 |
| Huge pages for the first 48 MiB of the heap | Applying, state root and collector from 7.7 to 6.6, for 1 or 2 MiB |
| `SCHED_BATCH` | 3.0 by samples; 0.3 to 3.0 by CPU clocks |
| An entry cache, key sums by subtraction, attendance once a slot, and yamux pings every 10 minutes | About 2 together, in BLS, the peer port and ticks |
| Index generations | `BenchmarkIndexAndPrune`: 3.7, 4.3 and 4.6 ms a block before; 2.1, 2.9 and 3.1 after. Not in the profile, whose nodes still pruned older entries |

Two later changes were not measured. The state root is now computed before the signatures evict its pages from the cache. A round's message is hashed to the curve while the signers sign, which takes that hash out of the time from the last vote to the sum.

- **Go 1.26 allocates only 15 of the 32 vector registers,** and aligns its stack to 8 bytes. A product had 80 stack moves, each across two cache lines. It now sums five limbs at a time over a sliding window of operands, and has none.
- **Raw socket calls** had been deleted as useless after a test with 12 nodes ([heron-runtime.md](heron-runtime.md)), which receive far fewer frames.
- **`SCHED_BATCH`** delays a wake-up only on a busy host. The median import ended 428 ms into the slot, against 388 without it and 447 before. The two rounds then took 625, 668 and 637 ms. Waiting for a core dominates all three.

## What failed

- **SHA-256 in 16 lanes** (30e4791, removed in a5d9f21) took 34 to 36 ns a pair, the same as SHA-NI. It first took 45 to 55, because the compiler fuses three-input logic only for signed vectors.
- **Wrong guess:** that summing a product row by row would fit the registers. It still had 74 stack moves.
- **A short profile misleads.** Slots 11 to 16 showed 3 ms of page faults that later vanish and no pruning; eight slots around an epoch boundary showed 21 ms for the store.

## What is left

Seven pairing checks a slot are required: two sums, two certificates, the block's signature and certificate, and a route. Ed25519 needs about 72,000 vector products and 85,000 squares a block, and only IFMA, which Go does not offer, would shorten them much. In the grid's 6 ms no function takes over 0.3.

## Joins

In one run of `join.yaml` on 8 cores, with all three clients changed, the slowest of 50 joiners was ready after 10.5 s, and a lone one after 1.2 to 1.5 s. In the burst's first 16 s a heron joiner took 1.06 s of CPU time: 0.37 for the transitions of the blocks after the anchor (0.25 of it signatures), 0.11 for the genesis and the store, 0.09 for links, and 0.05 for chunks. Across these, clearing fresh pages was 0.10. A serving node took 0.31 s with its ordinary work, of which answering requests was 0.01 and handshakes and link selection about 0.04.

## The fixed cost of a segment

A profile of 60 nodes gave heron 25.4 ms a segment with its 125 transfers: BLS 6.6, Ed25519 2.9, socket calls 2.3, the scheduler 2.5, allocation and collection 2.1. Members' sums took 1.3, and their cgo calls woke the monitor thread for another 0.2.

| Change | Samples in ms a segment, two runs, before and after |
|---|---|
| A member's equal sums are decoded and checked once, and a claim's points are parsed only when it is added | The vote pool's frames: 1.20 to 0.94, and 1.28 to 1.04. The monitor thread: 0.90 to 0.78, and 0.81 to 0.78 |
| No closure for a socket call, no map for a frame's limit, and a reused buffer for accounts' roots | With the above, allocation: 1.53 to 1.29, and 1.42 to 1.23. Collection: 0.46 to 0.37, and 0.48 to 0.40 |

The two builds ran side by side on 30 heron nodes of 10 members, and changed places for the second run. The machine had a load average of 150 to 260 on 32 cores. **The whole process gained nothing measurable:** by the kernel's clocks 24.7 against 23.5 ms, and 24.7 against 25.5, since the nodes that serve a bank differ by more. The samples above add up to about 0.5 ms. A node of 120 gets four times as many sums, which was not measured. The target of 20 ms with the signer is missed.

| Option | Why not |
|---|---|
| Skip the read that ends in `EAGAIN` (about 0.25 ms) | Go resets a descriptor's readiness before each read, so an edge could be lost |
| IFMA for Ed25519 | Go offers it only in assembly |
| More cores for 1,250 to 4,000 signatures | A host's nodes all import a segment at the same moment, and smaller shards merge fewer keys |
| Start the index's fsync during the transition | The entry would be durable before its block is known to be valid |

## 7,000 transfers/s on 600 nodes

Profiles of real hosts showed two costs that no local network had.

**The collector took 27% of a node, and page faults 6%.** With 160 links the live heap nearly fills the limit of 72 MiB, which left 10% of headroom. Six nodes with 350,000 accounts reproduce it. A busy slot's transfers now add headroom, so that `GOGC` paces the collector. Old and new ran side by side and changed places, on a shared machine.

| ms a segment at 7,000 transfers/s, two runs | Before | After |
|---|---|---|
| Marking | 24.4, 21.8 | 2.4, 1.8 |
| Sweeping and page faults | 6.9, 6.1 | 1.0, 0.7 |
| The process, with all changes of this section and the last | 154, 148 | 123, 110 |
| Anonymous memory, MiB | 73, 73 | 128, 122 |

With 100,000 accounts, where the limit did not bind, four runs gave 104, 111, 117 and 116 before, and 116, 116, 109 and 103 after: it depends on which nodes propose. An idle node took 31.4 and 28.3 ms a slot before, and 31.0 and 28.0 after. Slots of up to 4,096 transfers keep the old limit.

**On AMD, the vector square took 2.4 times the samples of the product,** against 0.45 on Intel. It had 34 vector moves to or from the unaligned stack. The compiler had merged the loads of one constant at the line of its last use, and spilled all that it had scheduled before. The kernels now take a second pointer to the constants, and none spills. On Intel the difference was within the noise. AMD was not measured again.

Three smaller changes were not measured by themselves: a collector scans its claims only once their groups could be a quorum (3.5 ms a segment at a collector before), own votes are parsed at the flush (0.35 before), and the windows' hashing reuses its buffers.
