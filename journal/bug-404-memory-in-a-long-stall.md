# Bug 404: memory in a long stall exceeds its limit (open)

**Found by** the stall scenarios, which allow 1.25 times the healthy peak.

**How it shows.** Both runs are of 476d2bf3, before the fixes below, at the same time on 14 saturated cores.

| Scenario | heron | coot | teal |
|---|---|---|---|
| `default-settings/stall-one-hour.yaml` | 1.19 | 1.16 | 1.21 |
| `stall-flat-memory.yaml` | **2.43** | **1.47** | **2.55** |
| The same, from slot 740 to the stall's end, against 1.1 | **2.19** | **1.24** | **1.90** |

In the second, teal's live heap grew steadily from 35 to 100 MiB. heron's stayed at 45 to 65 MiB, with peaks of up to 166, and coot's near 45. That run failed in other ways too, so it proves none of P1 to P5: it made 2,779 blocks of an expected 3,000, one heron node did not recover ([bug 725](bug-725-lookups-read-released-transfers.md)), and the bank had read only 3.1 of 12.4 million results at the runner's deadline, 64 s after the last slot.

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
