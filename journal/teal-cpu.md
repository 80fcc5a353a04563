# teal: CPU time of a healthy slot

## Problem

On 600 nodes a node and its signer took about 100 ms a slot, against a target of 78. The goal was to remove a quarter. **18% were removed.**

The experiments ran 120 mixed nodes on 8 cores of a Zen 4, with 6 s slots and 2,000 transfers a block. A node's cost depends on its banks and peers (48 to 155 ms), so the builds ran side by side in one network and exchanged node indices between runs.

## The profile

`perf`, user and kernel time, ms for a node and slot; two runs of three slots with 20 nodes of each build. A sample counts in the first row that its stack matches. A signer takes another 4.0 ms.

| | Before | After |
|---|---|---|
| API: submissions, their signatures and fsyncs, the scenario's polling | 9.0 | 8.5 |
| Forwarding and its handshakes | 2.1 | 2.2 |
| Garbage collection | 1.9 | 1.7 |
| Ed25519 of blocks | 24.2 | 10.9 |
| BLS | 11.7 | 11.8 |
| The runtime's monitor thread | 2.8 | 1.4 |
| State root | 3.5 | 3.1 |
| Store | 1.6 | 1.6 |
| The rest of the transition | 3.3 | 2.2 |
| Parts and their hashing | 1.7 | 1.8 |
| Vote pool | 2.5 | 2.4 |
| Direct port: writing; reading | 1.4; 1.4 | 1.8; 1.7 |
| Gossipsub | 2.5 | 2.3 |
| yamux and sessions | 5.5 | 5.3 |
| Scheduler | 2.9 | 3.6 |
| Slot work, sync, links | 1.0 | 1.0 |
| Other | 1.7 | 1.5 |
| **Total** | **80.8** | **65.0** |
| The kernel's accounting over five other slots, each run | 84.1, 81.9 | 67.2, 69.1 |

The runs ended before the first insertion into the sender index, which averages another 1.8 ms a slot.

## Changes

| Change | Its own gain, ms |
|---|---|
| [Five limbs and prefix sums](teal-signatures.md#five-limbs) | 11.4 |
| Unreduced scalar sums, and a transposition without a loop | about 2 |
| Raw system calls on sockets, which do not wake the monitor thread | 1.8 and 1.4 in that thread, in two series. In the second, the scheduler and the direct port rose by as much, so the net gain is uncertain |
| No fingerprints of transfers while every block is final in its slot | 1.1 |
| Four hashes for an account instead of seven | 0.4 |
| Sums are not decompressed again; yamux measures round trips every 10 minutes | Within the noise |
| A timer slack of 4 ms instead of 1 (**dropped**) | 69.0, 63.7, 64.5 against 71.6, 68.8, 60.1 |

Not built: one pairing product for a header and its block's certificate (an estimated 0.6 ms, but it would delay each hop of a manifest), and packed rows for the sender index (at most 1.8 ms, for a new store format).

## From a frame's arrival to the next

On one core the goroutine that stores a certificate ran before those that send it. It now yields first, and both rounds' messages are hashed to the curve while the signers sign. **No gain was measurable.** On 12 one-core nodes with 500 ms slots, the block round took 10.6, 10.1 and 11.5 ms before, and 18.0, 11.6 and 9.4 after; the finalize round 9.3, 8.2 and 9.2, and 17.7, 8.7 and 8.5. The first run after had a script beside it. Without raw system calls the block round took 12.0, 11.7 and 16.4.

## Segments, and 7,000 transfers a second

**Problem.** A further segment cost a node with its signer 29 ms, against a target of 20, and at 7,000 transfers a second the latency was CPU time. On 600 nodes at that load, the collector and its page faults took 26% of teal, and Ed25519 another 26%. **The target is missed: a node's segment became 4 to 10% cheaper.**

The builds ran side by side in one network of teal nodes, on four cores of a Xeon that was shared (load average 30 to 80), with 40 ms on each link. Each comparison has only two runs, between which the builds exchanged nodes. A node's banks and routes change its cost by more than most gains, so the figures of single functions, from `perf`, are more reliable than the totals. All are ms for a node and segment.

| Change, at 333 transfers/s on 24 nodes | Before | After |
|---|---|---|
| Huge pages for the heap's first 40 MiB: total | 27.1, 31.1 | 27.0, 29.7 |
| SSZ copies a value whose memory is its encoding: the vote pool | 1.55, 2.03 | 1.46, 1.86 |
| One goroutine writes all small frames: writing | 1.61, 1.83 | 1.40, 1.66 |
| Reused lists of statuses: MB that two functions allocate in a run | 24 | 8 |
| Everything in this section: total | 32.4, 28.4 | 29.3, 27.2 |

| Change, at 7,000 transfers/s on 8 nodes | Before | After |
|---|---|---|
| A headroom of twelve slots' transfers: the collector | 4.7, 5.6 | 1.2, 1.1 |
| Its cost: anonymous MiB | 61, 60 | 91, 89 |
| Fewer allocations for undo logs, overlays and forwarded batches: the collector | 1.2, 1.1 | 1.2, 1.1 |

Hosts without AVX-512 use the library. [Vector lanes with AVX2](teal-signatures.md#avx2) gained a quarter on Intel, but were removed: on AMD Zen 3 they took 95 µs a signature against the library's 14.4, for a cause that is not established. The total of the first table was taken with a prefetch that was later removed.

Three changes matter only with 600 nodes, and **their gains were not measured.** A collector sorts its claims only once their bits together are a quorum; it did so after every sum from a sixth of one on, for 8 ms a segment. A certificate's key is each member's sum less its absent groups. The headroom is twice what a collection scans, up to 16 MiB.

**Costs elsewhere.** An idle node took 33.8 and 28.2 ms a slot before, and 29.6 and 28.2 after. Neither build sustained 40,000 transfers/s on two nodes that shared those cores with the load: after seven slots, 571,855 were final before and 927,398 after, in one unchecked run each. In the partition of [teal-memory.md](teal-memory.md#the-drain-after-one-hour), the peak was 1.24, 1.23 and 1.11 times the healthy one, against 1.15 in one run before. Heap profiles of the last of those showed no new structure, and the cause of the first two is not known.

**What remains** is flat. Of 27 ms, BLS has 6.6, the API of the banks' nodes 4.2, the direct port's reads and writes 3.1, Ed25519 and the store 2.1 each, and the vote pool and the scheduler 1.6 each. Decoding a sum still takes 0.45 ms, spread over many functions; a node wakes 250 times a segment, and we suspect cold caches.

Not built:

- **`fdatasync` for SQLite's log.** It took 0.53 ms against 0.52 for `fsync` on this disk.
- **Writing inline when a connection is idle.** It would hold the vote pool's lock for 160 writes, and a signer's frames would no longer share a record.
- **Skipping the read that finds a socket empty.** Go resets a socket's readiness before each read, so a frame could be missed.
- **Writing a block while its signatures are verified.** It would take one of three fsyncs out of the time to an offer, but store invalid blocks. That time and the time to `Certified` were not measured by themselves.
