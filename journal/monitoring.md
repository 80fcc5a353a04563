# Seeing absent stake before finality stops

## Problem

With a fifth of the stake stopped for 4.5 minutes, `doctor` printed only `ok` and no alert fired. A stall was recognized by the finalized block's age, after 72 slots, and named nobody. The target is four slots, with names.

## The signal

| Option | Outcome |
|---|---|
| The state's participation counters | What `doctor` printed. They are totals, and stop for everyone in a stall |
| The mean of recent certificates | What the dashboard showed. A stall has no certificates, so it stayed at 100% |
| Missed proposals | Took 46 slots to mark a member, and stayed red afterwards. Now only a fallback while there is no block to vote for |
| Each signer's metrics | Used, but they show only one's own signers |
| Chosen: the nodes' absent groups (GRID-ABSENT-1) | Any node knows them for all members, also in a stall |

`internal/health` evaluates them once for `doctor` and the dashboard. The alerts and the dashboard take the median of several nodes. The best node would be one that has just restarted and knows of no absence, and the worst one that is cut off. The margin is low once a sixth is absent, which is half of it; with 40 equal members that is seven.

## Measured

12 nodes of 4 members with 6 s slots, without transfers, on a shared 32-core machine with a load average of 90 to 250. Signers were killed at a random time, eight times for each row. Prometheus had the shipped rules and intervals. The figures are slots until that row's own finding. The dashboard's are from its server, four runs each; a browser adds up to a second.

| Stopped | `doctor` | Alert | Alert within 4 | Any network alert | Dashboard, one poll a slot | Two polls |
|---|---|---|---|---|---|---|
| One group | 2.0-2.9 | 2.4-3.3 | 8 of 8 | 2.4-3.3 | 2.9-3.6 | 2.1-3.1 |
| A quarter: low margin | 2.2-6.3 | 2.6-6.7 | 5 of 8 | 2.6-6.7 | 3.0-7.1 | 2.5-4.9 |
| Half: stall | 2.9-6.6 | 3.1-6.8 | 2 of 8 | 2.5-3.4 | 3.2-6.9 | 4.0-5.5 |

**The target is met for one group, and often missed when much stake stops at once.** Prometheus adds at most 0.4 slots to `doctor`'s figure, so the delay is in the nodes' observations. Each needs a block, and the stopped groups are also proposers; we infer that from the rule, and did not record those runs' empty slots. Observing a certificate when it forms, and not in the next block, would save at least a slot. That was not tried.

- Absent groups show nothing while no block comes, so `PuddlewickFinalityLate` fires after two slots without finality. It is why some alert fired within four slots in every stall.
- The dashboard polled once, at 80% of a slot, and was up to 0.8 slots behind `doctor`. With polls at 15% and 65% it is about 0.2.
- Scrapes and evaluations every 15 s could alone cost five slots. They are now 2 s and 1 s.

## Members report their own detached signers

Observations that need a block cannot meet the target when the proposers are the ones that stopped. With GRID-ABSENT-2, a member's nodes tell their links which signers are gone. On idle 8-core machines, every node's `participation` then listed all killed groups within 1.2 to 2.0 slots for a quarter of the signers, and 1.1 to 1.8 for half (eight runs each). The alerts, `doctor` and the dashboard read that data, but were not timed again.

## Not covered

The chain records neither nodes nor clients. The list of nodes that lack a version has only the queried nodes and their peers, and `governance status` names the staked members of which it saw none. The stake that lacks three clients comes from contribution files and peers, so it can be out of date.
