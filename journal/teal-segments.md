# teal: what a segment costs, and what left the chain's lock

**The problem.** With up to 31 segments a slot, a block's fixed cost is paid many times, and one segment's finality proof waits for the lock that the next one's import holds. All timings are from a shared, loaded Xeon and only indicative.

**The profile.** 8 teal nodes, 2 s slots, a 250 ms interval, 333 transfers/s, one run of 14 s, before the changes below. BLS was 50% of the CPU time: 33% the grid's sums and certificates, which the spec requires, 10% headers and 4% the certificates in blocks. Ed25519 was 12%. SQLite was 3%. In a second run after them, the work under the chain's lock had fallen from 31% to 18% of the samples. The total rose from 9.1 to 11.5 s, under a different load of the machine and with an unknown number of segments in the first run, so no saving of CPU time was shown.

| Change | Before | After | Basis |
|---|---|---|---|
| One multi-pairing for a header and its certificate, before the lock is taken | 2.55 ms under the lock | 1.59 ms outside it | `BenchmarkHeaderAndCertificate`, 3 runs. No CPU time is saved when the node has already verified that same aggregate |
| The commit count is not flushed for an offer or a `Certified` | 7 durable writes | 5 | Counted |
| `VZEROUPPER` after the vector hasher | 11 to 85 µs | 4.5 µs | `BenchmarkHashPairAfterLevel` |
| A large segment's full parts are verified before the lock is taken | | | Not measured |

`BenchmarkEmptySegment` (the import, both certificates and three commits, without the grid's own sums and frames) took 10 ms. Version 3 did not slow an import: 4.4 µs a transfer with a new reference in each, against 4.5 in version 1, though with another distribution of senders.

**The lock was not split.** The transition, fork choice, finalization and the pool all change one mutable state, and the finalized state is an overlay on it. A second lock would need a copy of that state. Verification, which is most of an import, moved out instead, and `SegmentStatus` has its own lock. The transition, the state root and an fsync remain under the chain's.

**The commit count.** It shows that the end of the write-ahead log is lost (NODE-STORE-3). The unflushed write goes to the register's other file, so a power loss restores the last flushed count. The price: damage that coincides with a power loss can hide the loss of unfinalized commits. Finality is still counted durably.

**Not done.** A built or confirmed block is executed again at its import, without its signatures. Keeping the result would need a redo log beside the undo log.

**A failure on slow links.** With a round trip of 2.4 slots, a syncing node stayed 3 to 7 slots behind. There were two causes, and fixing the first alone changed nothing visible:

1. Each pass spent a member's one slow fetch on a record, and skipped the blocks. A member that was slow now gets both requests at once (`TestSlowRecordRequestsDoNotStarveTheFetchOfBlocks`).
2. A fetch stopped reading at the head of a status that was by then a round trip old. A syncing node now reads the response up to two slots past the fetch's start (`TestSyncingNodeReadsPastAnOldStatusUpToTheTransitLimit`).

In one run with both, all four teal nodes became ready within 12 to 17 s; before, none had. Each then returned to syncing once and was ready again 7 to 8 s after the first time, which was not examined.
