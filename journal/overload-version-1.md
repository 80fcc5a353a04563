# Overload that sustains itself

## Problem
With 60 nodes and 1 s slots on a nearly full machine, a short CPU spike leaves the network at 100% CPU, with forks, for 50 to 100 slots. No answer is wrong, but the timing expectations fail. **This is not fixed.**

## Method
60 nodes, `slots_per_checkpoint: 1`, 333 transfers a slot, no faults, at `5b323ba`. The spike is four busy loops for each core, for four slots. The slot duration sets the headroom. A run has *recovered* at the first slot from which the finalized block stays two slots behind the clock.

The two 8-core virtual machines varied in speed: the same healthy network left between 0.6 and 4.5 cores idle. So we also ran pairs: both versions at once, on four cores each, exchanging the cores after each pair.

## Which work grows
One run with 1.25 s slots that did not recover. Counters are means of nine nodes.

| | Healthy | Overloaded |
|---|---|---|
| Cores used by nodes | 5.6 | 7.2 |
| Cores used by signers | 0.2 | 0.3 to 0.4 |
| Failovers a slot, all signers | 0 | 22 |
| Votes accepted by a node in a slot | 29 | 25 |
| Aggregates accepted, and ignored | 7 and 6 | 13 and 33 |
| Reorgs of a node in a slot | 0 | 0.4 |
| Transfers imported by a node in a slot | 330 | 170 to 860, rising |

- **Aggregates grow first,** before any reorg, and equally without failover. The aggregation timers of wire version 1 are fixed, and assume that an aggregate arrives within two steps. When it takes longer, later turns publish their own partial aggregates, and 26 of a subnet's 30 nodes share the last turn. Two aggregates a slot would suffice.
- **Forks follow.** A proposer that lacks the previous block builds beside it. Orphaned transfers are forwarded and imported again, so blocks grow and arrive later still.

A system-wide profile of an overloaded `lockstep.yaml` on 6 cores was flat: Go runtime 1.6 cores, kernel 1.5, BLS 0.9, the cryptography of handshakes 0.4. We did not separate the cost of aggregates from that of forks, so their order of importance is not known.

## Options, all in the signer
Each delays failover from a node that is usable but lags. None is in the code.

- **A.** Wait up to 8 slots, while the node has reported a new header within the last 2.
- **B.** The same, within the last 4.
- **C.** Never leave a usable node. That is unsafe, and bounds what such a rule can gain.

The table has the slot of recovery in each run, and "no" for a run that ended without it. The spike ends near slot 21 of 61 in single runs, and near slot 13 of 39 in pairs.

| Runs | Old | A | B | C |
|---|---|---|---|---|
| 1.25 s, slower machine † | no, 41 | 29 | 37 | 33 |
| 1.25 s, faster machine † | 33, 25 | 29 | 29 | 25 |
| 1.15 s, slower machine | no | no, no | no | |
| 1.1 s, faster machine | 26 | 26 | 26 | |
| Pairs, 2.5 s | 17, no | no, no | | |
| Pairs, 2.6 s | 19, 17, 15, at once | | 25, 15, 17, at once | |
| Pairs, 2.7 s | no, no, 19, no | | | no, 19, no, 19 |

† A and B waited up to 16 slots here. In pairs that did not recover, the old signers made 550 to 640 failovers, A about 430, and C 11 and 23. With A, `heron-killed.yaml` passed, and `heron-ready-first.yaml` stayed overloaded from the restart until we stopped it at slot 111. `lockstep.yaml` was overloaded by slot 11 on 8 cores, both with the old signer and with C.

## Wrong guesses
- That failover sustains the overload. It is a symptom that costs some CPU: with almost none, two of four networks still did not recover.
- That attached signers make nodes subscribe to more vote subnets. The number of subscriptions did not rise.
- That the first single runs showed a gain. The machines' headroom differed more between runs than the versions did.

## Aggregation rules, prototyped in heron
None is in the code. 180 heron nodes (6 subnets), `slots_per_checkpoint: 1`, 50 transfers a second, slots of 2.9 to 3.7 s to suit each of six 8-core virtual machines, and 128 busy loops in slots 8 to 11 of 30. Variants moved between machines. Counts are aggregates for a node and slot, as means of nine nodes; ranges are over runs. Seven runs that lagged before the spike are left out: two of today's rule, and one each of c, a+b, g, capped g and b+g+h.

| Rule | Cores before the spike | Accepted before it | Accepted, and ignored, in slots 8 to 15 | Runs recovered (slot) |
|---|---|---|---|---|
| Today | 6.4 to 7.5 | 20 to 26 | 25 to 34, 30 to 43 | 0 of 5 |
| a: stop once accepted aggregates give a finality proof or a later certificate | 5.9 to 7.1 | 17 to 22 | 25 to 29, 33 to 46 | 0 of 3 |
| b: no cap on turns | 5.5 to 6.1 | 17 to 20 | 23 to 37, 8 to 31 | 1 of 3 (18) |
| c: one publication for each subnet and data | 4.7 to 5.6 | 13 to 17 | 18 to 27, 4 to 18 | 1 of 2 (never lagged) |
| d: each accepted aggregate doubles the timer, up to 4 times its length | 5.2 to 7.5 | 16 to 23 | 22 to 23, 10 to 17 | 1 of 3 (16) |
| a+b | 5.5 to 7.0 | 15 to 23 | 24 to 30, 11 to 29 | 2 of 3 (15, 18) |
| b+h; h: the turn also counts the previous slot's voters | 6.1 to 6.6 | 16 to 17 | 24 to 30, 12 to 21 | 1 of 3 (20) |
| g: each counted vote restarts the timer | 5.0 to 5.8 | 6 to 8 | 9 to 23, 0 to 13 | 3 of 5 (14 to 20) |
| Capped g: only in the candidate's first 8 steps | 4.4 to 5.4 | 6 | 22 to 28, 7 to 35 | 1 of 4 (15) |
| **b+g+h** | 4.2 to 5.5 | 6 | 6 to 11, 0 to 2 | 5 of 5 (by 17) |

Runs that did not recover had 0.14 to 0.9 reorgs a slot after slot 15, with 27 to 53 aggregates accepted and 27 to 112 ignored, whatever the rule; the others had no reorg then. Only g reaches one aggregate for each subnet: the others still publish while votes arrive.

**With 30% of consecutive aggregators faulty,** by reasoning: a and c add no wait, but a must not count the node's own candidate, or the last subnets all withhold theirs, and c can strand late votes. With b, nine silent nodes cost 22 steps instead of 12. With d, two useless aggregates quadruple every timer. With g, each of nine withheld votes can restart the timer: 36 steps at turn 0. So b, d and g break the bound of half a slot. In one run each with 30% silent (90 nodes, 2 s slots, no spike), today's rule, a, b, capped g, and b with a hashed order kept finality one slot behind; b+g+h was two or three behind in its first three samples, then one.

**Recommendation:** b+g+h, once a test with withheld votes has priced it. The rule on aggregator priority: "Its *turn* is the number of groups with a lower precedence than all its own that are in the candidate, or whose vote the node counted in the latest earlier slot for which it counted any in that subnet; without an own group it is the number of all such groups, and at least 4." The rule on its timer: "It starts when the candidate begins to improve, and starts again whenever the candidate gains a vote or another node's aggregate for that subnet and data is accepted." The section's promise of half a slot must then go.

**Unknown:** dishonest aggregators and voters; a cap on g that keeps its gain; whether b and h are both needed; 600 nodes and mixed clients; and recovery at equal headroom, since g also lowers the healthy load. The runs are few, and one machine's speed drifted by more than most variants differ. No rule ended an overload that began before the spike.

## Not tried
- A proposer that waits briefly for a previous block that it knows to be on its way.

Until then, leave at least a quarter of the CPU idle. Every single run with at least 2 of 8 cores idle before the spike recovered, and none with about one.
