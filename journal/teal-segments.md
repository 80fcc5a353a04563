# teal: what a segment costs, and what left the chain's lock

**The problem.** With up to 31 segments a slot, a block's fixed cost is paid many times, and one segment's finality proof waits for the lock that the next one's import holds. All timings are from a shared, loaded Xeon and only indicative.

**The profile.** 8 teal nodes, 2 s slots, a 250 ms interval, 333 transfers/s, one run of 14 s, before the changes below. BLS was 50% of the CPU time: 33% the grid's sums and certificates, which the spec requires, 10% headers and 4% the certificates in blocks. Ed25519 was 12%. SQLite was 3%. In a second run after them, the work under the chain's lock had fallen from 31% to 18% of the samples. The total rose from 9.1 to 11.5 s, under a different load of the machine and with an unknown number of segments in the first run, so no saving of CPU time was shown.

| Change | Before | After | Basis |
|---|---|---|---|
| One multi-pairing for a header and its certificate, before the lock is taken | 2.55 ms under the lock | 1.59 ms outside it | `BenchmarkHeaderAndCertificate`, 3 runs. No CPU time is saved when the node has already verified that same aggregate |
| The commit count is not flushed for an offer or a `Certified` | 7 durable writes | 5 | Counted. Withdrawn: [bug 940](bug-940-teal-uncounted-commits.md) |
| `VZEROUPPER` after the vector hasher | 11 to 85 µs | 4.5 µs | `BenchmarkHashPairAfterLevel` |
| A large segment's full parts are verified before the lock is taken | | | Not measured |

`BenchmarkEmptySegment` (the import, both certificates and three commits, without the grid's own sums and frames) took 10 ms. Version 3 did not slow an import: 4.4 µs a transfer with a new reference in each, against 4.5 in version 1, though with another distribution of senders.

**The lock was not split.** The transition, fork choice, finalization and the pool all change one mutable state, and the finalized state is an overlay on it. A second lock would need a copy of that state. Verification, which is most of an import, moved out instead, and `SegmentStatus` has its own lock. The transition, the state root and an fsync remain under the chain's.

**A failure on slow links.** With a round trip of 2.4 slots, a syncing node stayed 3 to 7 slots behind. There were two causes, and fixing the first alone changed nothing visible:

1. Each pass spent a member's one slow fetch on a record, and skipped the blocks. A member that was slow now gets both requests at once (`TestSlowRecordRequestsDoNotStarveTheFetchOfBlocks`).
2. A fetch stopped reading at the head of a status that was by then a round trip old. A syncing node now reads the response up to two slots past the fetch's start (`TestSyncingNodeReadsPastAnOldStatusUpToTheTransitLimit`).

In one run with both, all four teal nodes became ready within 12 to 17 s; before, none had. Each then returned to syncing once and was ready again 7 to 8 s after the first time, which was not examined.

Six later restarts in a network of only teal nodes, with 1 s slots and a round trip of 2.4 s, were ready 12 to 22 slots after their start and did not return to syncing. So that relapse is not reproduced, and not explained.

## The second pass

**Method.** 30 nodes on 4 shared cores, 333 transfers/s, default slots and interval, one run each, with `perf` on the teal nodes. The figures include the transfers and the signer. Other programs changed between the runs, and equal runs differed by 8%.

| Build | Network | CPU ms a segment | Segments a slot |
|---|---|---|---|
| The start | Mixed clients, 10 members | 45.9 | 10.1 |
| Unverified sums, no gossip of pushed segments, slower forwarding to backups | The same | 34.5 | 12.3 |
| All changes up to the rounds' indices | Only teal, 5 members | 25.3 to 27.3 | 13.6 to 15.4 |

In the last run a node that serves no bank took about 20 ms a segment: 7.4 for BLS, 3.6 for importing and verifying its transfers, 2 for sockets and TLS, and 1.5 for the runtime's scheduler and monitor thread. **The target of 12 ms without transfers is not met:** about 16 remain for the node, besides the signer's.

| Change | Its own gain | Basis |
|---|---|---|
| Backups and the next proposer verify forwarded transfers every half interval, not every 25 ms | 8.9% of the samples, then 5.3% | Two profiles |
| A backup's open request tests includability only when its wait has ended | 1.9%, then 0.3% | Each change of the pool had reverted and replayed the head |
| Forwarding targets are computed once for each head, and small batches share a frame | 2.6%, then 2.0% for the writers | With the slower forwarding to backups |
| Rounds are indexed by slot and by deadline | 1.2% for the quota of rounds, then below 0.3% | Two profiles |
| Each member's keys are added once | 2.6 ms a segment | `BenchmarkSegmentOfFullNetwork`, CPU time in 3 alternating runs; 1.5 ms by its profile. 30 nodes cannot show it |
| One Miller loop for all pairs. The library's call gave each pair a goroutine and its own squarings | 1.2 ms a segment | The same runs |
| A queued block's transfer signatures are verified without the chain's lock | 58% of an import leaves the lock; no CPU time | A profile of a 10x burst, in which submissions and forwarding had waited up to 110 ms for it |
| Finalization starts from the head's state if that is nearer | A stall of 200 blocks reads at most 50 of them | A test; it had replayed them all under the lock |
| One thread below 8,192 changed records and 1,024 signatures | | Not measured. Each batch of 1,024 leaves had forked and joined |

**A wrong guess.** I expected the fsyncs under the chain's lock to be the largest wait. In that burst a certificate held the lock for 3 ms and an import for 26 (medians of the holds above 1 ms), most of it for signatures. The fsyncs stay under the lock.

**Not built.**

- One writer goroutine for all links. Goroutine starts and wake-ups are about 3% of the samples, but a write that blocks must not stop the other links, which needs a buffer below TLS.

**Overload.** 45 teal nodes with 2 s slots shared 4 cores with 270 busy processes for 20 slots. Finality stopped meanwhile, one node returned to syncing, and the network had caught up 6 slots after the end.

**Capacity.** Two nodes on one core each, with the load generator on two more, were overloaded at 50,000 transfers/s before and after (p99 37 and 38 s, beside other jobs). A node took 21.5 to 22.1 µs a transfer before and 18.9 to 21.0 after, one run each. That shows no loss, but not that the rate is sustained.

**A stall.** `stall-short.yaml` with 10 teal nodes on 4 shared cores **failed** two expectations, in one run on a busy machine: the memory ratio was 1.37 against 1.25, and finality resumed after 32 slots against 16. The minority's nodes spent those slots importing the other branch, with steady progress. Every promise held and every transfer settled. The build from before this pass failed the same two in the next run, with 1.31 and 35 slots.

## The third pass

All runs had 8 cores of a Xeon whose other cores were saturated, and each is a single run.

**Limits that counted blocks.** Three mechanisms had silently changed their meaning with 16 blocks a slot.

| Mechanism | Effect with segments | Now |
|---|---|---|
| The collector's headroom, and the cache of key hints, followed the average block | Marking and assists took 13% of the CPU time at 10,000 transfers/s | They follow the average slot |
| An unfinalized state was written every 64 blocks | A join wrote the whole state up to eight times | Every 64 slots with a block |
| Each new head copied the rest of every queue that it touched, and filtered all candidates | A backlog's cost grew with its length times the segments | A copy only when a length halves; a binary search |

**A built or confirmed block.** I had thought that keeping its result needs a redo log. But a revert changes only the records, and the trees keep the post-state's nodes until the next root. The import therefore applies the block again and discards the trees' marks, if no node has changed meanwhile. That saves one state root on the builder and on the confirming node, and costs no memory. At 10,000/s, state roots took 7% of the nodes' CPU time. The writes, about 0.7 µs a transfer, remain. Its own effect on latency was not measured.

**Joins.** A fetch had verified each header and certificate by itself, and every transfer. It now collects the blocks that arrive within 50 ms, up to 32, for one multi-pairing with a pair for each different key, and skips the body signatures that the anchor proves. A restart computes only the roots that it uses. My first version let a collected frame end the wait for a slow peer, which could then hide behind pairs of known blocks (`TestKnownBlocksInABatchDoNotHideASlowPeer`). Two new nodes that replayed about 300 segments were ready in 1.6 and 1.8 s, the second with 1.3 s of CPU time, of which a third was the import of blocks. A restart with that many segments took 0.6 s. In a later pair of runs side by side, with 4 cores each and about 400 and 450 segments, the two joiners were ready 4.1 and 5.3 s after opening their stores before the change, and 1.2 and 2.3 s after it. That includes the snapshots' change above.

**10,000 transfers/s.** 12 nodes, 40 ms on every link, a quarter of the transfers from one account and a quarter to one.

| | Before | After |
|---|---|---|
| p99 from slot 3, s | 5.0 | 1.31 |
| Segments a slot | 5.4 | 14.9 |
| From signed to imported, median, ms | 507 | 190 |
| CPU ms a slot | 1,382 | 1,380 |

The network had two stable states. A segment above 4,096 transfers was not pushed, its parts took half a second, and the next was as large again. The higher push limit removes that, and is the likely cause of most of the gain. The same step has the changes above, a new pacing rule in the signer, and a stream window of 2 MiB: yamux returns credit only when half of a window is used, so 1 MiB did not take eight parts in one round trip. They were not measured apart. The first run had its stores on a busy disk, and the second in memory.

**One core.** A block's signatures now keep the verifier's batch until they are done, and a node that is not about to build leaves forwarded transfers until its import has ended. At 28,000/s on four one-core nodes the network kept streaming, with a p99 of 4.0 s against 8.2 s for release 0.3.0. It took 22 µs a transfer against 18.5. Ed25519 costs the same in both, so my guess that the smaller batches were the difference was wrong. The rest is spread: a transfer is hashed as a candidate and again in its part (0.7 µs), the sender index has a row for each segment (0.5 µs), and the builder's work. Encoding `pending` answers without reflection then removed a call that took 3%. **40,000 and 50,000/s were not sustained on this processor,** before or after: 33,000 to 37,000 a second became final. The release was not measured at those rates here, so the target of 50,000/s is not shown.

**A segment's fixed cost** is still 26 ms with its 125 transfers and the signer on this processor. About 42% is BLS, with 1.9 verifications a segment in the grid and one multi-pairing for the header and its certificate, which is what the spec requires. Nothing else is above 6%.

**A rolling restart.** 12 nodes with 40 ms links were killed in turn, one in each slot. The p99 of those slots was 0.72 s, so no further condition for readiness was added.

**The stall on four cores** is short of CPU time. In the 40 s after healing, the cores were full: a fifth went to the scenario's runner, a quarter to importing the other branch, and a tenth to predecessors of resubmitted transfers (HOLD-5). Each of six nodes needed 6 s for that branch, half for signatures and half for state roots, and got less than a third of a core. Finality resumed after 39 slots, and after 17 with a partition of 110 slots and no joiners.

**Its memory is not solved.** The ratio was 1.48, and 1.40 in the shorter run. A heap profile at the heal has 12 MB in the two overlays, most of it the windows of references that version 3 added, and 4 MB in the side branch's trees and indices. The submission times of the finality metric took 40 B and a map entry for almost every transfer of a stall, and now take 16 B. Dropping the finalized overlay's references would save up to 5 MB, but a request for that state would then revert the whole stall under the lock, so that was not built.

## Latency under faults

Each of these has a unit test. Their effect on a network's latency was not measured.

- **Orphaned transfers** (SEGMENT-FORWARD-1.3) needed no change. A reorg creates the queue of each affected sender again, without sent nonces.
- **A dial in a silent partition** waited for the kernel's next SYN, and after its timeout of 5 s for the redial delay as well. A further TCP attempt now starts every `2 * I`, and the first that connects gets the one TLS handshake. A timeout of `2 * I` would be simpler, but could never connect over a longer round trip. An open forwarding connection is also closed when its data is unacknowledged for a slot, since retransmission backs off for as long as the partition has lasted. That socket option has no test of its own.
- **A node that has just become ready** could build before it had links. Its build now waits for links to two thirds of the stake, until 750 ms after it became ready, and meanwhile the signer can ask another client. An empty answer would lose the slot of a signer that has only this node.

## What a join costs

One profile of a node that joined six others, at 333 transfers/s with 6 s slots, and replayed 22 slots. The host was overloaded, which inflates the runtime's share. Of 1.34 s of CPU time until it was ready:

| Work | ms |
|---|---|
| SHA-256: the genesis state, the chunks, the transfers and each segment's state root | 400 |
| Import of the segments without that hashing | 230 |
| Header signatures: hashing to the curve; the batch | 110; 90 |
| The collector's sweeping and marking | 190 |

No change was made. The largest that remains possible is one state root for many anchored segments (SYNC-JUMP-2.5), an estimated 10 to 15%. teal stores each block's changed chunk roots, from which it serves the finalized state's manifest, so it would need another source for those.

## Scaled copies of the hour's stall

Only teal nodes, with blocks of up to 50,000 and a partition of 40%. One run each, on 8 cores of a busy host. The first used the build before the changes above, none of which concerns memory or the speed of a replay.

| Nodes and joiners | Slot; transfers in each | Stalled slots | Memory ratio in the stall | Peak MiB | Finality resumed after | Joiners that returned to syncing |
|---|---|---|---|---|---|---|
| 15 and 6 | 1 s; 5,000 | 104 | 1.37 | 86 | 33 s | 0 |
| 15 and 6 | 1 s; 2,000 | 104 | 1.20 | 74 | 9 s | 0 |
| 10 and 2 | 0.4 s; 2,000 | 500 | 1.43 | 102 | 45 s | 0 |

Only the second meets the limits of 1.25 and 16 slots. The hour allows 96 s for a backlog like the third's. In that run a node's memory did not grow with the stall: it stayed near 70 MiB, with short peaks of up to 100 whose cause was not profiled. Three minority nodes returned to syncing because their chain's lock was unavailable for 4 of those slots.

Finality waits for the minority's replay. In the first run's profile, state roots took about as long as signatures, because a side branch's tree omits three levels and a changed account so costs eight leaves. Omitting two would halve that for 1 MB more, and was not built, since the memory ratio is the limit that is missed.
