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

**Test.** `make test-known-bugs BUG=404`.

## coot

No structure was found that grows with a stall's length beyond a bound. Five coot nodes, 100,000 accounts, 400 ms slots and 800 transfers a slot, on a busy machine; one run each, and two nodes measured:

| Stall | Anonymous memory before, MiB | During and after |
|---|---|---|
| 2,400 slots, 40% of the signers stopped; a sample every 300 slots | 43 to 45 | 43 to 50 without a trend, and 52 afterwards |
| 900 slots of a partition, with a restart and two joiners; peaks | 46 to 47 | 53 by slot 300, 55 by 600, 56 by 900, 58 while it healed |

The peak of the live heap rose from 21 to 37 MiB in the partition. By sampled heap profiles, most of that is account pages that the head, the finalized block and the cached states no longer share. By the metrics, `held_tails` and `resubmitted_transfers` add 1.3 MiB each. These fill slowly, up to the README's limits.

One map exceeded its documented size: in a backlog, forwarding kept an entry for each sender whose queue had emptied, at most one for each account. `TestBacklogKeepsNoEntryForASenderWithoutAQueue` failed before that fix. The scenarios with 120 nodes or 6,000 slots were not run.

## heron

No steady growth with the length of a stall was measured. With 5 heron nodes, 100,000 accounts and 2,000 stalled slots of 500 transfers, one node's live heap went from 23 MB to between 26 and 31 MB, without a trend. The memory ratio was 1.23, and 1.02 for the last 1,400 slots against the time before. Heap profiles put the step in the state's pages and hash nodes: in a stall the head stops sharing them with the finalized state, and a competing branch adds a copy. The number of accounts bounds that. `stall-one-hour.yaml` with 10 heron nodes and 1 s slots still missed the target, with 1.33 (85 MiB; live heap from 24 to 39 MiB). One run each, on an overloaded machine. Nothing was changed: finalized queries need that state, and dropping the other branch's brings back the replays of bug 403.
A run of `stall-flat-memory.yaml` that was short of CPU time also had spikes, to 166 MiB of live heap on one node. Their cause is not known. By the code, a submission keeps all its missing predecessors in memory at once (HOLD-5), which does grow with a stall; that is not fixed.

## teal

**Open.** In the run of 6,000 stalled slots at 476d2bf3, the median live heap of the four teal nodes was 41 to 49 MiB from slot 900 to 2,700. On three nodes it then rose to 90 MiB by slot 5,100, and stayed there for the last 1,000 slots. The fourth reached 76 MiB. That run has no heap profiles, and no shorter run has reproduced growth of that size.

Three runs of five teal nodes had profiles:

| Run | Result |
|---|---|
| Before the fix, 2,100 slots of 1,000 transfers, at load averages of up to 530 | After 1,650 stalled slots the mean live heap had gained about 14 MB: 7 MB in holding predecessors (HOLD-5), 3.3 MB of request bodies, 1.8 MB of the log's filters (limit 6.7 MB), and 1 MB of the finalized overlay and the block tree. The ratio was 2.12, with the peak in the drain |
| After it, 1,300 stalled slots with almost no predecessors | Memory stayed at 55 to 57 MiB |
| After it, 460 stalled slots of 4,000 transfers, `GOMAXPROCS=2`, two pauses of a node for 30 slots | The profiles had 19 to 30 MB before the pauses and 26 to 39 MB at the end. On the largest node 8 MB were in the search for predecessors, which takes 16,384 at a time. Up to 8 submissions were in that search or waiting for it, and none for a permit, in the 20 samples examined |

**Fixed.** All predecessors of one submission went into one segment of the log, which is buffered and read as a whole, so a segment had no limit but the stall. The log is now synced after each 256 KiB of them. `TestSegmentSizeDoesNotGrowWithTheNumberOfPredecessors` fails without that, with a segment of 8 MB. Cost: more fsyncs in such a submission. The wait for a permit now ends with its request (bug 745).

**Not confirmed.** The search for predecessors runs for one submission at a time, and its duration grows with the stall. A node that is short of CPU may then accumulate the bodies of waiting requests, up to the 40 MiB that API-LIMIT-2 gives one source. That would fit a plateau about 45 MiB above the earlier level. A long run with heap and goroutine profiles (`--pprof-port`) would decide it; the fix would be to refuse a submission with 429 before it is queued. Cancelling the search with its request is no fix: the transfers are already queued and reported as `pending`, and would stay without their predecessors.

Also open: the peak in the drain, mostly large submissions and status queries; and the replay onto the finalized state with the ledger's lock held, which delayed finality by 58 slots of 500 ms after 2.1 million transfers.
