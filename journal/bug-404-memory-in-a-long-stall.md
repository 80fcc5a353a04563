# Bug 404: memory in a long stall exceeds its limit (open)

**Found by** the stall scenarios, which allow 1.25 times the healthy peak.

**How it shows.** Both runs are of 476d2bf3, before the fixes below, at the same time on 14 saturated cores.

| Scenario | heron | coot | teal |
|---|---|---|---|
| `default-settings/stall-one-hour.yaml` | 1.19 | 1.16 | 1.21 |
| `stall-flat-memory.yaml` | **2.43** | **1.47** | **2.55** |
| The same, from slot 740 to the stall's end, against 1.1 | **2.19** | **1.24** | **1.90** |

In the second, teal's live heap grew steadily from 35 to 100 MiB. heron's stayed at 45 to 65 MiB, with peaks of up to 166, and coot's near 45. That run failed in other ways too, so it proves none of P1 to P5: it made 2,779 blocks of an expected 3,000, one heron node did not recover ([bug 725](bug-725-lookups-read-released-transfers.md)), and the bank had read only 3.1 of 12.4 million results at the runner's deadline, 64 s after the last slot.

With cores of their own, at b4281fdc, `stall-one-hour.yaml` had 1.12 and `stall-flat-memory.yaml` 1.17, and 1.035 from slot 740. The bug stays open for an overloaded machine, where the scenario was not repeated after the last fixes below.

With segments, [a shortened copy](bug-403-recovery-short-of-cpu.md) of the hour's stall had 1.12 (heron), 1.48 (coot) and 1.24 (teal) during the partition, and 1.36, 1.70 and 1.61 with its end, in one run. The highest peak was 105 MiB. In [a smaller copy](bug-861-backlog-unread-at-deadline.md) of `stall-flat-memory.yaml`, heron had 1.12, coot 1.23 and teal 1.41, and from the stall's 600th slot 1.02, 1.05 and 1.25. That run preceded the shrinking of teal's record of submission times.

The hour's stall itself, at `134991f6`, had 1.25 (heron), 1.38 (coot) and 1.46 (teal) during the partition, and 1.37, 1.51 and 1.46 with its end. The highest peak was 114 MiB. That machine had CPU time to spare except during the joins, so overload is not the only cause. The live heaps' peaks rose by 18 to 36 MiB, which fits the full blocks that coot's section describes.

**Test.** `make test-known-bugs BUG=404`.

## coot

No structure was found that grows with a stall's length beyond a bound. Five coot nodes, 100,000 accounts, 400 ms slots and 800 transfers a slot, on a busy machine; one run each, and two nodes measured:

| Stall | Anonymous memory before, MiB | During and after |
|---|---|---|
| 2,400 slots, 40% of the signers stopped; a sample every 300 slots | 43 to 45 | 43 to 50 without a trend, and 52 afterwards |
| 900 slots of a partition, with a restart and two joiners; peaks | 46 to 47 | 53 by slot 300, 55 by 600, 56 by 900, 58 while it healed |

The peak of the live heap rose from 21 to 37 MiB in the partition. By sampled heap profiles, most of that is account pages that the head, the finalized block and the cached states no longer share. By the metrics, `held_tails` and `resubmitted_transfers` add 1.3 MiB each. These fill slowly, up to the README's limits.

One map exceeded its documented size: in a backlog, forwarding kept an entry for each sender whose queue had emptied, at most one for each account. `TestBacklogKeepsNoEntryForASenderWithoutAQueue` failed before that fix. The scenarios with 120 nodes or 6,000 slots were not run.

**Open** with blocks of 50,000 transfers: two shortened copies of the hour's stall had 1.54 and 1.57, because [a builder holds such a block three times](coot-load-and-joins.md#memory-in-a-stall-is-still-above-its-target).

## heron

**Open** for a node that is short of CPU time.

**No steady growth was measured.** In the first 4,200 slots of a later run of `stall-flat-memory.yaml`, before the second fix below, heap profiles of the four heron nodes had 23 to 28 MiB at first, and then 26 to 50 MiB without a clear trend. Anonymous memory was 71 to 75 MiB in four samples, and each node's resident peak rose by less than 2 MiB from slot 800 to slot 4,000. Earlier profiles put the initial step in the state's pages and hash nodes: in a stall the head stops sharing them with the finalized state, and a competing branch adds a copy. The number of accounts bounds that. Finalized queries need that state, and dropping the other branch's brings back the replays of bug 403. On an overloaded machine, `stall-one-hour.yaml` with 10 heron nodes had a ratio of 1.33.

**A spike was reproduced,** in one run of five heron nodes with 2,000 transfers a slot, after about 700 stalled slots. One pause of a node for 30 slots had caused none. When all nodes were paused for 50% to 88% of each few seconds, for a minute, one went from 73 to 101 MiB as they recovered. About 30 submissions were waiting there. They held 26 of the 65 MiB in its heap profile, in bodies, statuses, hashes and buffers. The peak of 166 MiB has no profile, so its cause is likely, not proved, to be the same.

**Fixed.**

1. A submission kept all its missing predecessors in memory ([bug 726](bug-726-heron-predecessors-in-memory.md)).
2. Between two of its parts, each waiting submission kept a log buffer and the entries of all blocks that it had read, whose count grows with the stall. Only the submission that holds the pool's lock has them now. With 1,000 unfinalized blocks, `TestWaitingSubmissionKeepsNoBlockEntriesOrPredecessors` measured 661 KB without the fix and 19 KB with it. Cost: the pool keeps one buffer of up to about 0.5 MiB. The run with pauses was not repeated.

**What remains.** Only API-LIMIT-2 bounds the bodies of waiting submissions, at 40 MiB for each member, and their statuses and hashes take about as much again. That does not depend on the stall's length, but exceeds the ratio of 1.25. A shared limit on running submissions was considered and not built: their bodies would still wait, and refusing them sooner would let one member's load refuse another's.

## teal

In the run of 6,000 stalled slots at 476d2bf3, the median live heap of the four teal nodes was 41 to 49 MiB from slot 900 to 2,700. On three nodes it then rose to 90 MiB by slot 5,100, and stayed there. That run has no heap profiles, so it is not proved that the causes below were its own.

**Submissions piled up behind the search for predecessors (HOLD-5).** One search runs at a time, it takes longer as the stall does, and a submission kept waiting for it after its client had gone. A large one also held the permit that every other large submission needs. With more than 128 unfinalized blocks, a submission that needs the search now takes from a budget of its member or source before anything is queued: 64 small submissions, or 4 of the largest. Large ones have a separate permit.

Two nodes of one network of four, in a stall with 2.55 million transfers, each got the same 500 submissions of 200 included transfers in 30 s, from one member with a timeout of 2 s. One run:

| | Waiting submissions at the end | Anonymous memory, MiB | Answers |
|---|---|---|---|
| Before | 390 | 52 to 140, and rising | 404 timeouts, 86 of 503, 10 of 429 |
| After | 64 | 52 to at most 63 | 66 timeouts, 434 of 429 |

`TestExhaustedSearchBudgetRejectsOnlySubmissionsThatNeedPredecessors` and `TestLongSearchDoesNotBlockOtherLargeSubmissions` fail without the fix. Cost: past the budget such a submission gets 429, at which the SDK moves to another node; in a stall each submission takes the ledger's lock once more. The search is no faster. Cancelling it with its request is no fix: the transfers are already queued and reported as `pending`, and would stay without their predecessors.

**A segment of the log had no limit.** All predecessors of one submission went into one segment, which is buffered and read as a whole. The log is now synced after each 256 KiB of them. `TestSegmentSizeDoesNotGrowWithTheNumberOfPredecessors` fails without that, with a segment of 8 MB. Cost: more fsyncs in such a submission. The wait for a permit now ends with its request (bug 745).

**What did not show the growth.** Without the budget, four teal nodes went from 51 to at most 57 MiB through 760 stalled slots of 2,000 transfers, two restarts and 115 failovers, with up to 17 submissions in progress. A run of 1,300 stalled slots with almost no predecessors stayed at 55 to 57 MiB. In a second run of the scenario, also without the budget, the sampled heap profiles of the four teal nodes had 23 to 29 MB in the first 8 minutes and 23 to 35 MB after 32 to 38.

**Not changed.** The step at the start of a stall, mostly the finalized overlay, which the number of accounts bounds; the log's filters (limit 6.7 MB); the 8 MB of a running search; the peak in the drain, mostly large submissions and status queries, which gave a ratio of 2.12 at load averages of up to 530; and the replay onto the finalized state with the ledger's lock held, which delayed finality by 58 slots of 500 ms after 2.1 million transfers.
