# The CPU time of a segment and of a transfer

**The problem.** Every node and signer handles 16 segments a slot. In 0.4.0 each further one cost them 29 ms, and the target is 20. That sets how many segments a shared machine can make, and each millisecond delays a host of 15 nodes by five. **The target is missed: it is now about 24 ms.**

**The method.** `perf record` sampled user, C and kernel stacks of all processes of a real network, on 12 cores of a shared 2.8 GHz Xeon with AVX-512. The same work took up to 1.4 times as long when the machine was busy. So a change's gain was measured *side by side*: half of one network's nodes ran each variant, and the halves were swapped in a second run. Identical programs then differed by about 2%.

## Where it goes

The programs before this work (`e62ab9f8`), with 60 nodes of 20 members, 40 ms on every link and the standard load. A segment has 125 transfers, and the figures include a sixteenth of the slot's own work.

| ms for each segment | heron | teal | coot | Signer |
|---|---|---|---|---|
| BLS | 6.6 | 6.3 | 6.9 | 1.25 |
| Ed25519 | 2.9 | 2.1 | 2.3 | |
| SHA-256 | 0.8 | 0.7 | 1.1 | 0.04 |
| Socket reads and writes, and TLS | 3.1 | 3.1 | 3.3 | 0.38 |
| The scheduler, `epoll` and the runtime's monitor thread | 2.5 | 2.2 | 2.2 | 0.88 |
| Allocation, garbage collection, stack growth and page faults | 2.3 | 1.9 | 2.7 | 0.24 |
| Files, fsyncs and the store's library | 1.4 | 1.5 | 1.0 | 0.25 |
| SSZ | 0.7 | 0.9 | 1.1 | 0.16 |
| HTTP, JSON, libp2p and metrics | 0.9 | 0.6 | 0.7 | 0.04 |
| The rest, nearly all our own code | 4.4 | 4.8 | 5.9 | 0.45 |
| **Total** | **25.4** | **24.0** | **27.0** | **3.7** |

| Counted for each segment | heron | teal | coot | Signer |
|---|---|---|---|---|
| `write` calls | 112 | 116 | 106 | 9 |
| `read` calls | 186 | 205 | 188 | 20 |
| `epoll` waits | 134 | 144 | 132 | 22 |
| Sleeps of the monitor thread | 88 | 62 | 51 | 35 |
| Thread switches | 262 | 224 | 211 | 80 |
| fsyncs | 8.6 | 5.6 | 9.4 | 3.1 |

A frame costs about 60 µs from sender to receiver. By the grid's rules, about half of the frames are members' sums, since each of a member's nodes sends its own copy. The cheapest nodes took 19 to 21 ms. The scenario's delay relays and banks took another 28% of the busy time, which matters for latencies on one machine.

**Size adds little.** 600 nodes fit those cores with 36 s slots. They took 34 to 35 ms and their signers 4.9, while the signers' constant BLS work took 1.39 times as long, so the corrected cost is that of 60 nodes. The profile did show that all three clients scanned all claims after each sum. That was 0.2 to 0.5 ms on average, but only one node in 16 collects, and it does so while everybody waits.

| µs for each transfer, with the segments' fixed cost | heron | teal | coot |
|---|---|---|---|
| 12 nodes at 7,000/s | 38.9 | 31.9 | 32.9 |
| Of that, Ed25519; SHA-256; garbage collection | 13.7; 3.0; 1.2 | 9.0; 2.6; 2.5 | 9.2; 4.1; 1.8 |
| 30 nodes at 3,333/s, with AVX-512 turned off | 61.5 | 60.7 | 62.9 |
| Of that, Ed25519 | 23.8 | 21.4 | 19.1 |
| Garbage collection and page faults at 7,000/s, on three hosts of a deployment of 600 nodes (`a0e7931c`) | 32% | 26% | 25% |

Without AVX-512, signatures alone took over two of a host's four cores at 7,000/s, so each client got AVX2 kernels. **Small networks hid the garbage collector,** which had 3 to 10% there. The probable cause is that 600 nodes have a larger live heap and more goroutines under the same soft memory limit. Each client's headroom now follows its load; we did not measure that on 600 nodes here.

## What each change gained

| Change, side by side | ms for each segment | |
|---|---|---|
| A timer slack of 1 ms for the signer, from its systemd unit and in devnets | 3.93 to 3.50, and a third fewer thread switches (one run) | Kept |
| The signer sorts its samples on the stack, and hashes equal `recent_roots` once | 4.34 to 4.24 (one run) | Kept |
| Huge pages for the heap's first 40 MiB, which heron already had | coot 31.5 to 28.5, teal 28.1 to 26.9, with the same memory | Kept in teal; coot lacked it at `9cfdd913` |
| The same for the signer | 3% | Not kept: 0.1 ms |
| Huge pages for the programs' code (`MADV_COLLAPSE`) | 1.4% | Not kept |
| `SCHED_BATCH`, which heron already had | coot 4% less, teal 3% more, the signer nothing | Not kept |
| Profile-guided optimization | 1.5 to 3% of a node, and 1% of the signer | Not kept: the build took ten minutes of CPU time |
| All changes until `9cfdd913`, without the timer slack | heron 29.0 to 26.0, teal 27.8 to 24.7, coot 29.7 to 28.6, the signer 3.81 to 3.71 | |

The last row includes the polls and the earlier flush. The clients' own entries describe their changes. We had expected more from the code's huge pages, since the heap's showed that address translation matters.

The next table uses the method of [benchmarks.md](../docs/benchmarks.md), but with 60 nodes: the most expensive client's time for a slot, less that of 0.3.0 (134 ms, one run), for each further segment. The runs alternated. `37f89953` still had Ed25519 kernels in assembly in coot, which were replaced, and lacked the later changes to collectors and garbage collection.

| | Before | `37f89953` |
|---|---|---|
| A further segment, ms | 27.7, 33.1, 26.1 | 23.7, 25.2, 24.5 |
| p99, s | 0.77, 0.81, 0.73 | 0.72, 0.74, 0.73 |

## What stands in the way

The profile is flat: outside cryptography and system calls, no function of ours took over 0.5 ms.

- **BLS is 7.5 to 8 ms for a node with its signer.** The rules need three final exponentiations, seven Miller loops and three hashes to the curve for a node, and two signatures. The clients already verify a header together with its parent's certificate and keep hashed messages, and blst already uses ADX. Two libraries give the same time within 10%.
- **Frames are about 6 ms.** Fewer would need fewer collectors, which adds a hop for more nodes, or one copy of each member's sum, which a lost site would take away.
- **Small batches.** A signature costs about 17 µs in a segment of 125, twice its share of a large batch.

| Option | Gain (computed) | Why not |
|---|---|---|
| One vote a segment, which also finalizes its parent | 3.9 ms | It adds an interval to every transfer: 1.10 s against 0.83 in simulation |
| No certificate in a later segment | 0.55 ms | A block's rank would rest on its proposer's word |
| An Ed25519 signature for later headers | 0.5 to 1 ms | Evidence, stored history and checkpoint sync all verify the header's BLS signature |
| Believe a certificate that an own node of the same client has verified | 2 ms with 15 nodes a member, none with 3 | One compromised node could make its member's others report false finality |
| Verify a block proof together with the next header | One final exponentiation, 0.5 ms | Finality would wait for the next segment |
| The signer computes its vote at the first client's offer | None, and 0.6 ms of latency | On a busy host it takes the core from the second client's import |
| Raw socket calls in the signer | 0.2 ms | Unsafe code in the program that holds the keys |

## Earlier changes

These were made for 0.4.0, and measured on a shared 2.1 GHz Xeon.

| Change | Gain for each segment |
|---|---|
| A member's sum is sent unverified (SEGMENT-SUM-1), and backups get and verify transfers twice an interval | 22.6 to 19.7 ms in [heron](heron-streaming.md), and 41.8 to 31.9 for a bank's node. Two pairings of 6.5 |
| A pushed segment is not gossiped | 4.2 to 4.7 copies of a block became 1.4 to 2.1. Its CPU time was not measured alone |
| The next proposer collects again only for a slot's first segment | Two or three pairings a slot at most nodes, and 7 ms of one traced initial build |
| The signer drops the reports of finalized segments, and signs votes uncompressed | 4.3 to 3.8 ms (two pairs of runs side by side, 15 nodes) |

## Why an unverified sum is safe

A collector verifies the total, and no term is used by itself, so no invalid certificate can result. The check before sending served only to assign blame: a collector banned the sender of an invalid sum. Simply leaving it out would let one buggy client, which forwards a damaged vote, get every node of its member banned. So an unverified sum has its own frame. An invalid one costs no ban; the collector refuses that member's unverified sums for 32 slots and says so, and the member verifies again. A faulty member thus causes one search for invalid terms in 32 slots, and can at worst bring back the old cost. Initial segments are always verified, so attendance does not depend on any of this.

## Why the push needs a fallback

A member's two receivers may both be in a lost site, whose links stay open for two slots. With 30% lost, nearly every other member is needed. The builder therefore gossips a segment that gets no certificate within an interval. That timeout scales with the slot's initial segment, which is always gossiped; one that scaled with the pushed segments would grow with each failure.
