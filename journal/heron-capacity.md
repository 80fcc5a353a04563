# heron near a full core

**Problem.** With segments, four one-core nodes at 40,000 transfers/s had a p99 of 13 to 17 s, against 8 s in release 0.3.0.

**Method.** `bin/bench --suites capacity --clients heron` for six or seven slots on eight cores of a 2.1 GHz Xeon. The host stole 7 to 24% of a node's core, and other processes took a further share, so a node had 70 to 86% of it. Each figure is one run.

## The cause

No function was slow. A segment's cycle is serial: build, spread, import, votes, pacing delay. Its successor holds what arrived meanwhile, so segments grow without a limit once the cycle's time for one transfer exceeds the time between two. At 30,000/s the log showed 9, 10, 14, 26, 26, 38, 48 and 67 thousand. The network then changed to one block a slot, and the backlog of that change was the p99.

The imports took only a fifth of those cycles. The likely rest is Go's scheduler on one core. An import shared it evenly with every running submission. Each hop of a vote round and each fsync also waited 10 ms for every such goroutine, and the signer's pacing delay is four times the finalize round.

| Change | |
|---|---|
| Priority | At most two groups of submissions run at once, and each first waits for a transition that occupies every core |
| Yields | With one thread, a signature batch yields about twice a millisecond |

| 40,000/s | Goodput/s | p99, s | Imports of a node | Steal |
|---|---|---|---|---|
| Before | 38,200 | 18.0 | 16 | 13% |
| Both, directly afterwards | **40,100** | **2.5** | 100 | 7% |
| Before, while the host ran the whole test suite | 14,700 | 63.4 | 21, with 30 reorgs in all | 20% |
| Both, likewise | 31,800, 30,500 | 12.3, 9.7 | 39, 59 | 24%, 18% |
| Only the priority, likewise | 39,300 | 10.3 | 17 | 18% |
| Only the yields, likewise | 38,400 | 11.5 | 16 | 21% |

Neither change alone kept the node streaming. All rows but those named "before" also have the changes of the next section.

**The cost.** Streaming takes more CPU time than one block a slot: 39 to 50 ms for 2,000 transfers against 34 to 39, since a small segment shares fewer hashes, keys and index entries. A core that suffices only for bulk blocks now streams for longer and finalizes a fifth less meanwhile, as the fourth row shows. Ending the priority when submissions have waited long might recover that, and was not tried.

**50,000/s was not sustained** on these cores: 39,100/s with a p99 of 13.1 s. A transfer took 20 µs, of which Ed25519 was 58% and Merkle hashing 9%. Merging small submissions by a timer could save at most 4%.

## Work that grew with a backlog

These were not timed alone. The shares are from a profile at 50,000/s before the changes, which finalized 19,900/s.

- **Held transfers.** One lookup of a transfer that was not in memory copied the whole log to Pebble, as did each reorg and each view change. Lookups took 3% and Pebble's compactions 10%. The log now keeps each transfer's offset and checksum, so a lookup is one read. A reorg copies only the unfinalized transfers of the senders whose accounts it has changed, and the other queues stay in memory.
- **Finality that lagged by two segments** replayed each of them, while queries waited. Four unfinalized segments' states are now kept.
- **The collector's budget** followed the size of a block, which segments divide by 16. It now follows the slot. Collection took 3 and 6% of two profiles before, and 1 and 2% of two after, at other rates.

## 10,000 transfers/s over delayed links

12 nodes in four members, 40 ms on every link, a block limit of 131,072, a quarter of the transfers from one account and a quarter to one. The p99 is from slot 4 on.

| | Signed to imported, p50 ms | Segments a slot | p99, s |
|---|---|---|---|
| Before, two runs | 713, 665 | 4.7, 5.6 | 3.0, 3.2 |
| A stream's first window is 1.25 MiB | 261 | 11.6 | 1.5 |
| Also pushes of up to 12,288 transfers | 166 | 14.7 | **1.2** |

yamux starts a stream with 256 KiB, which is two parts a round trip. It grows the window only by its own round trip, which heron measures every ten minutes, and here had measured before the delay began. On a route that is slow from the start the gain is therefore smaller. Half as many streams may now wait for their peer's `Hello`, and their limit still rose from 64 to 160 MiB.

## Catching up

A new node replays up to 512 segments after its anchor. `BenchmarkCatchUp` replays 480 segments of 125 transfers on one core, with the store on a busy disk. The three builds ran side by side, three times each.

| s | After a checkpoint sync | After an outage |
|---|---|---|
| Before | 7.0, 5.7, 5.0 | 5.6, 5.3, 5.5 |
| The anchor's chain skips the signatures in its bodies | 4.9, 4.5, 3.7 | 4.9, 5.4, 5.4 |
| Also batches of up to 64 blocks | **1.6, 1.5, 1.6** | **3.6, 3.3, 3.1** |

A batch has one fsync and one multi-pairing, in which signatures under one key share a Miller loop. Only segments below the source of a verified proof wait for a batch, so a node that follows the head never does. Half of the remaining BLS time is hashing to the curve.

On a network of three nodes, a new one was ready 0.7 s after opening its store, 21 slots past its anchor (one run).

### A join's CPU time

A new node joined four heron nodes with 6 s slots, 333 transfers/s and 100,000 accounts, on a saturated host. From its start to ready it took **0.43 s of CPU time** two slots past its anchor, 1.1 s at 19 slots and 1.9 s at 30: about 3 ms for each segment. Two profiles at 19 slots:

| Work | Share |
|---|---|
| SHA-256: the genesis, the chunks, and each segment's body and state roots | 29% |
| BLS, of which hashing the headers to the curve is 6% | 15% |
| Applying transfers, mostly the copies of pages | 10% |
| The collector | 6% |
| System calls | 6% |
| The transfer index | 4% |

The floor with a state root for each segment is the first two rows, so under half of the time. 50 joiners need 55 s of CPU time at 19 slots, which is 8 s on the seven cores that the network of `join.yaml` left free of 16. That explains only a part of its 21.9 s. The serving side was not profiled.

| Tried: CPU s (slots past the anchor), stopped for 90% of the time | |
|---|---|
| As it is | 0.83 (7), 1.37 (18), 1.57 (31) |
| A syncing node also batches the segments after its proof | 0.90 (12), 1.22 (26) |
| Also batches of up to 500 ms instead of 100 | 0.96 (10), 1.26 (22), 1.82 (34) |

Without the stops, all three took 1.9 to 2.0 s at 29 to 33 slots, twice each. The gain is within the noise, so both changes were removed (the commits "heron: batch a syncing node's segments up to the head" and "heron: remove the batching up to the head"). **Not built:** one state root for several anchored segments (SYNC-JUMP-2, step 5). It could save a part of the first and third rows, but every stored block of heron's tree has a committed state and can be served.

**A restarted node** is ready before it has links. Killing each of 12 nodes in turn, with 40 ms links and 333 transfers/s, gave a p99 of 0.70 s and a maximum of 0.83 s, so readiness was left as it is. Its builds wait for links ([heron-streaming.md](heron-streaming.md)).

## Left as it is

- **A segment's fixed cost.** At 333/s on 12 nodes, BLS was 32% of a node's time and Ed25519 18%. System calls were 10%, and the rest is spread thinly. Nothing was changed for it: a node with its signer still takes 26 to 28 ms a segment with its transfers.
- **Memory when a partition heals** was 1.45 times the healthy peak, on five starved nodes with a block limit of 50,000. States grew from 5 to 22 MB a node, since such a block rewrites most of 100,000 accounts, and copies of blocks took most of the rest.

**Wrong guess.** That reorgs and view changes caused the high p99. The run that showed the growth had none; they came only with a deeper overload.
