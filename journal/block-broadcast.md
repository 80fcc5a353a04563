# Broadcasting large blocks

## The problem

Gossipsub with D = 6 delivers each block four to five times, and every copy is decrypted, buffered and hashed. In the early gossip measurements 2.6 MB blocks saturated 600 nodes. The target is at most 1.5 copies, also with 30% of the nodes down.

## The order of events

We specified announce-and-pull (spec/broadcast.md), and the clients began to implement it, **before the comparison ran**. The choice rested on a guess: that pushing coded parts cannot stay under 1.5 copies with 30% of the nodes down. The comparison could still have changed the parameters, but hardly the design.

The guess held for pushing alone, and was wrong for pushing with a fallback to pull. That design stayed under 1.5 copies in every run, and on a healthy network it is faster than ours.

## The designs

Commit 58e7b70 adds the benchmark as `bench/broadcast`, and 5aa9b8e removes it.

- **gossip**: the whole block as one message, with the settings of GOSSIP-2.
- **pull**: the specification, without scoring or the fallback to sync.
- **coded**: 32 to 128 data parts, extended 1.4 times with Reed-Solomon. Each part carries its Merkle branch, and is verified and pushed on at once along its own spanning tree. The trees balance delay and upload, and spread a node's parts over its peers. A node with enough parts tells its peers to stop, rebuilds the rest and pushes those too. One that receives nothing for 120 ms pulls what it lacks from complete peers. The benchmark computes the trees from the whole topology at no cost, and routes them around killed nodes, though not around silent ones. Real nodes know no such topology, so these figures favour the design.

## Method

100 go-libp2p processes (40 for 13 MB) with TLS, yamux and `GOMAXPROCS=1` each dial 10 peers by NET-PEERS-2. The kernel had no netem, so the benchmark shapes its own loopback connections, below TLS: three sites 80 ms apart, and 1 Gbit/s each way for each node. Yamux's flow control sees that delay. TCP does not, so there is no slow start and no loss, and real delays will be longer. Verification is SHA-256 of the bytes; no signature is checked. The Go memory limit is 82 MiB a node (206 MiB for 13 MB), which only gossip approaches and which adds to its CPU time.

A run sends three blocks to warm up and three in each phase. The same 30% of the nodes are first *withholding* (for pull only: they announce every part and serve none), then *silent* (SIGSTOP), then *killed*. Nobody redials. Copies are the payload bytes received, with manifests, branches and part announcements, over the block's size. CPU time is for one node and block, and MiB is a node's anonymous memory.

## Results

Each figure is the median of three runs with different topologies, the designs alternating; the worst run is in brackets. A run has only 81 to 297 deliveries in a phase, so its p99 is close to its maximum. Other work shared the machine (some task waited for a core 10% to 41% of the time), which moves the delays and hardly the copies. **Every correct node got every block within the slot, in all of these runs.**

| Block | Phase | Design | Copies | p50 ms | p99 ms | CPU ms | MiB |
|---|---|---|---|---|---|---|---|
| 260 kB | healthy | gossip | 3.93 | 67 (72) | 119 (197) | 16 | 14 |
| 260 kB | healthy | pull | 1.04 | 141 (151) | 224 (244) | 13 | 9 |
| 260 kB | healthy | coded | 1.43 | 73 (76) | 131 (184) | 14 | 11 |
| 260 kB | silent | gossip | 2.35 | 94 (161) | 268 (278) | 14 | 15 |
| 260 kB | silent | pull | 1.02 | 141 (147) | 302 (536) | 12 | 11 |
| 260 kB | silent | coded | 1.21 | 298 (334) | 817 (834) | 21 | 12 |
| 260 kB | killed | gossip | 3.91 | 65 (74) | 119 (170) | 18 | 16 |
| 260 kB | killed | pull | 1.04 | 141 (151) | 303 (347) | 13 | 12 |
| 260 kB | killed | coded | 1.45 | 72 (76) | 140 (149) | 16 | 13 |
| 260 kB | withholding | pull | 1.02 | 1,390 (1,390) | 4,128 (4,240) | 30 | 10 |
| 2.6 MB | healthy | gossip | 3.79 | 349 (402) | 616 (686) | 70 | 60 |
| 2.6 MB | healthy | pull | 1.03 | 412 (1,049) | 636 (1,480) | 51 | 21 |
| 2.6 MB | healthy | coded | 1.35 | 217 (272) | 312 (471) | 39 | 25 |
| 2.6 MB | silent | gossip | 2.29 | 379 (399) | 674 (787) | 48 | 62 |
| 2.6 MB | silent | pull | 1.01 | 363 (377) | 527 (547) | 39 | 23 |
| 2.6 MB | silent | coded | 1.14 | 694 (883) | 1,351 (1,507) | 53 | 26 |
| 2.6 MB | killed | gossip | 3.42 | 332 (375) | 509 (719) | 65 | 64 |
| 2.6 MB | killed | pull | 1.03 | 317 (343) | 530 (539) | 42 | 24 |
| 2.6 MB | killed | coded | 1.37 | 210 (237) | 285 (296) | 42 | 26 |
| 2.6 MB | withholding | pull | 1.01 | 658 (688) | 2,301 (2,393) | 55 | 23 |
| 13 MB | healthy | gossip | 5.20 | 1,728 (1,796) | 2,647 (2,730) | 413 | 181 |
| 13 MB | healthy | pull | 1.03 | 609 (991) | 864 (1,213) | 125 | 61 |
| 13 MB | healthy | coded | 1.38 | 447 (551) | 660 (871) | 120 | 84 |
| 13 MB | silent | gossip | 3.84 | 1,410 (1,782) | 2,374 (3,077) | 316 | 187 |
| 13 MB | silent | pull | 1.01 | 601 (651) | 838 (841) | 112 | 66 |
| 13 MB | silent | coded | 1.19 | 1,139 (1,226) | 2,195 (2,257) | 152 | 85 |
| 13 MB | killed | gossip | 4.80 | 1,663 (1,681) | 2,837 (3,036) | 403 | 188 |
| 13 MB | killed | pull | 1.03 | 549 (566) | 690 (977) | 112 | 68 |
| 13 MB | killed | coded | 1.38 | 410 (414) | 559 (618) | 128 | 85 |
| 13 MB | withholding | pull | 1.01 | 725 (792) | 1,601 (1,885) | 121 | 65 |

Coded parts without the fallback to pull, for 2.6 MB, over three runs:

| Redundancy | Copies, healthy | Delivered with 30% silent |
|---|---|---|
| 1.4 | 1.34 to 1.36 | 4% to 7% |
| 2 | 1.80 to 1.84 | 25% to 84% |

A part is lost if any relay on its path is silent, so a node gets well under 70% of them.

## Why pull stays

It has the fewest copies, needs no knowledge beyond a node's own peers, and is no slower at the median when nodes fail, because a dead node announces nothing. Coded parts save 70 to 200 ms at the median when all is well, and lose 160 to 540 ms when nodes go silent. Neither matters in a 6 s slot with no vote deadline, and coding would need an authenticated topology protocol and an identical codec in three clients.

Pull has two costs.

- At 260 kB it takes twice as long as gossip, and saves only about 3 ms of CPU a block. Its gain there is bandwidth and memory.
- Peers that announce and withhold cost a timeout each, one after another, until the node has marked them slow. With 30% of the nodes doing so, the slowest deliveries of a two-part block took 4.2 s. In a client PART-SYNC-1 also starts a fetch after 2 s without progress; we did not measure that.

## Parameters

We changed none. The figures are p50 in ms on a healthy network, one for each run.

| Change | 2.6 MB, 100 nodes | 13 MB, 40 nodes | 13 MB, 4 nodes |
|---|---|---|---|
| None: 8 outstanding parts, have within 25 ms | 419, 421, 414, 441 | 530 | 566, 588, 744 |
| 2 outstanding | 315, 303, 314, 305 | 507 | 1,550, 1,560, 1,792 |
| 4 outstanding | 355, 367, 357, 322 | 610 | 923, 903, 1,063 |
| 16 outstanding | 533 | 688 | |
| Have within 5 ms | 699 (busy machine) | 511 | |
| Have within 100 ms | 576 (busy machine) | 626 | |
| Parts of 32 KiB | 306 | 481 | |
| Initial yamux window of 2 MiB, not 256 KiB | 251, 281, 265, 454 | 570 | 520, 512, 649 |

Two outstanding parts looked like a clear gain until we ran four nodes, where a node has too few peers to fill the round trip. The larger window saves about 150 ms at 2.6 MB, but the setting covers every stream, so a peer could make a node buffer eight times as much. Smaller parts took 156 ms of CPU against 120 ms at 13 MB, in one run each.

With withholding peers and 260 kB, timeouts of 1 s, 500 ms and 250 ms gave a p99 of 3.2, 1.8 and 1.1 s over six blocks. We kept 1 s, because false timeouts multiply traffic just when a network is overloaded: in two runs of 30 nodes that were starved of CPU, pull received 3.2 and 3.3 copies for each timely delivery, and made only half of its deliveries in time.

## What the review of the first draft found

- A peer could deliver one part just inside each timeout, and so hold 8 parts for more than a slot. Each part now has a deadline too.
- A slow peer was asked "only for parts that nobody else has announced". A faulty peer announces first, so it was always asked. Its parts are now overdue after a 24th of a slot.
- A server sends each part once, but nothing stopped a node from asking it twice and then waiting.
- An old manifest could evict a current assembly.
- The number of results was not checked, so an assembled block could exceed `max_block_bytes`.
- A wrong number of bits in a request, an index out of range and an undecodable part had no stated outcome.

The `broadcast` conformance cases then found that coot did not count manifests in `puddlewick_received_block_bytes_total`, which would have understated its copies.
