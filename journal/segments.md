# Streaming a slot's block

**The problem.** With 6 s slots a transfer waited up to a slot for its block, and only 0.7 s for consensus: a p99 of 6.7 s against a target of 1 s. Slots of 2 s overloaded 600 nodes on one machine, and the slot also sets the schedule, routes, statuses and snapshots.

**Decision.** A proposer publishes its block in up to 16 segments, and each gets both vote rounds at once ([segments.md](../spec/segments.md)). Everything else stays once a slot. Validity came first, with one segment a slot, so that version 3 has one set of rules; the timing rules affect no safety argument, and could follow one client at a time. A signer with any node that sends no `SegmentStatus` makes one segment a slot.

Segments first ran end to end at `fd6918bc`, with heron and coot. Measure later changes against that commit.

## What the signer does differently from the design

| Choice | Reason |
|---|---|
| The node waits for a transfer, not the signer | Only the node knows whether one is includable, so an idle network makes no segment, and a lone payment needs no poll |
| A backup's request carries its timeout as `wait_ms` | For the same reason: a silent proposer with nothing to include causes no view change |
| The highest agreed certificate is derived from the nodes' latest reports at each event | A stored maximum would keep one false report for ever |
| The record is written only when it changes | A later segment's block signature changes nothing in it. Its vote raises the lock, and is still preceded by an fsync |

## A wrong guess

The next segment was first due at the multiple of the interval after the last proposal's arrival. That arrival is 2 to 3 ms after the request, and the peers' median clock moves by as much between statuses. About one segment in eight therefore fell into its predecessor's interval, the limit of 16 was reached early, and the slot's last 0.75 to 1.1 s had no segment: with 12 heron nodes the p50 was 0.28 s but the p99 1.06 s (a shared machine). The signer now also counts the interval for which it waited.

## The roofline

A transfer that just misses a segment waits one interval, and then crosses the network once to reach the proposer, once in its segment and once in each vote round. With 40 ms one way that is 375 + 160 = 535 ms. The CPU time comes on top: 15 nodes on a host's three free cores turn each millisecond of a node into five. The cryptography of a segment is 4.6 ms at best, or about 25 ms for that host, so the floor is about 0.56 s.

## From 1.54 s to the target

At `968070a8` the p99 on 120 nodes with 40 ms links was 1.54 s, with 9.6 segments a slot on a machine that was a third busy. Each change below was measured on the network named beside it, on a shared 2.1 GHz Xeon unless it was in three sites.

| Change | Evidence | Its own gain |
|---|---|---|
| A sample that is far above a member's round trip is repeated at once | The signature logs showed a pacing delay of 400 ms until slot 13, and none afterwards. D was the least of four samples, one in every fourth slot, and the links had been slowed after the first two | In one run of 120 nodes: 8 or 9 segments a slot and 1.15 to 1.84 s for each slot before D rose. With 60 nodes after the change: 16, and 0.77 to 0.80 s |
| A member is pinged on one link, not on all in rotation | In three sites every member has a node nearby, so D was 0 and G 300 ms | 60 nodes in three sites, with the next two rows: 11.7 to 15.9 segments a slot, and about 1.2 to 0.68 s |
| The signer spreads the remaining segments evenly | The last gap of a paced slot was up to twice the others, and held all the slowest transfers | 1.2 to 1.9 s at a cycle of 0.7 s before (120 nodes); 1.10 to 1.17 s at one of 0.65 s after (60 nodes) |
| [Fewer pairings and copies](segment-cost.md) | | 40 to 30 ms of CPU time a segment in the same run |
| G is `4 T - 10 D`, not `4 T - 8 D` | 600 nodes in three sites had T = 160 to 200 ms with half of their CPU time idle, and lost up to 5 segments a slot | Not measured alone |
| The last request's deadline follows the latest round, not the longest of four | One slow round moved a slot's last segment 100 ms forward | Not measured alone |
| That round is timed from the segment's arrival, not from the proposer's own vote | A proposer's nodes push before they import, so its vote is late, and a file's last segment missed the vote deadline | Others' p99 during a file in three sites: 2.20 to 1.82 and 2.05 s, on other hosts. No segment missed its deadline again |
| Segments of up to 4,096 transfers are pushed, and a file adds at most 3,125 to each | The manifest's path took 450 to 680 ms against 140. A file made segments of 25,000 rows, behind which other payments took 6.7 s (60 nodes) | [Three sites](segments-in-three-sites.md) |

**Wrong guesses.** We took the 1.54 s for the cost of a segment, and it was a stale ping. We blamed 45 ms between a segment's tick and its signature on the build, which takes 2: the peers' clock lags by the one-way delay, equally for all. The first version of the even spread read the schedule's clock of the previous event, so a request that had been open for seconds counted for an early interval; a unit test found that, and the schedule now stores the monotonic time of the genesis.

## Backups take turns

A view change's timeout was `2 (R + G) + 1.5 I * step`. When a site was lost, [two backups signed together](segments-in-three-sites.md) in two slots in a row, and the p99 was 12 s. A signer votes on one chain in a slot, so a split cannot be repaired before the next, and with 30% lost 21 dissenting signers of 420 are enough. The simulation behind the design had given every signer the same R and G.

| Option | Verdict |
|---|---|
| Multiply the measured part by the step | A fast third backup still meets a slow second one |
| Cap G in the timeout | Backups would displace every paced proposer |
| Voters wait a round trip for a lower view | It delays every failover, and only narrows the window |
| **Fixed turns from the common start; the measurements only select one** | Chosen. It costs a fast network 0.45 s for each failover, since the first turn is at 1,125 ms |

A view change has at most 1,024 transfers and is also gossiped, so that it is built and spread within its turn. A voter's hold is not rounded up to a turn: one slow voter would otherwise wait for three more.

## Designs that were not built

| Design | Why not |
|---|---|
| A pacing threshold that ignores the network's delay, without pings | Computed: 600 nodes on one machine would run at over 90% use, where earlier releases fell behind |
| Pace by the whole time to finality, which is less noisy than T | It includes the transfers' work, which fewer segments do not reduce. In a burst the cycle would grow from 450 to 800 ms (computed) |
| A default interval of 250 ms | In three sites a segment's certificate takes 275 ms, so it would gain about 55 ms for 17% more CPU time (computed) |
| A file's share in proportion to the time since the last segment | Each large segment would lengthen the next: it converges near 11,000 rows (computed) |
