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

**Not done.** A built or confirmed block is executed again at its import, without its signatures. Keeping the result would need a redo log beside the undo log.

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

- Reusing a built or confirmed block's result. It saves 3 µs a transfer on two nodes, and the quorum waits for the others.
- One writer goroutine for all links. Goroutine starts and wake-ups are about 3% of the samples, but a write that blocks must not stop the other links, which needs a buffer below TLS.

**Overload.** 45 teal nodes with 2 s slots shared 4 cores with 270 busy processes for 20 slots. Finality stopped meanwhile, one node returned to syncing, and the network had caught up 6 slots after the end.

**Capacity.** Two nodes on one core each, with the load generator on two more, were overloaded at 50,000 transfers/s before and after (p99 37 and 38 s, beside other jobs). A node took 21.5 to 22.1 µs a transfer before and 18.9 to 21.0 after, one run each. That shows no loss, but not that the rate is sustained.

**A stall.** `stall-short.yaml` with 10 teal nodes on 4 shared cores **failed** two expectations, in one run on a busy machine: the memory ratio was 1.37 against 1.25, and finality resumed after 32 slots against 16. The minority's nodes spent those slots importing the other branch, with steady progress. Every promise held and every transfer settled. The build from before this pass failed the same two in the next run, with 1.31 and 35 slots.
