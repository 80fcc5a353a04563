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

- **Aggregates grow first,** before any reorg, and equally without failover. The timers of AGG-2 are fixed, and assume that an aggregate arrives within two steps. When it takes longer, later turns publish their own partial aggregates, and 26 of a subnet's 30 nodes share the last turn. Two aggregates a slot would suffice.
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

## Not tried
- Aggregation timers that lengthen while a node receives blocks late or ignores many aggregates, and a last turn that is spread over time. That changes AGG-2 and every client.
- A proposer that waits briefly for a previous block that it knows to be on its way.

Until then, leave at least a quarter of the CPU idle. Every single run with at least 2 of 8 cores idle before the spike recovered, and none with about one.
