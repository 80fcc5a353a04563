# Three sites without tracing

The runs in [where-the-time-goes.md](where-the-time-goes.md) had traced programs, and most rows had one figure. **The questions,** for the programs as `make programs` builds them:

1. On 600 nodes in three sites, what are three figures each for the steady load, a burst, a file, and a site's loss with and without a burst?
2. What does an MTU of 1,500 cost the steady load?
3. Do 120 nodes meet 2 s at 10,000 transfers a second three times?

**The method,** fixed before the runs. Other machines had stolen over half of some hosts' CPU time. So before each deployment every machine's cores are loaded for 8 s, and those that lose over 20% are replaced once, at most the five worst. No slot or run is dropped afterwards.

None had to be replaced: the worst lost 14%. **That load predicts little,** since hosts then lost up to 48% during a run. The network is that of [segments-in-three-sites.md](segments-in-three-sites.md), with the shipped sysctl; all hosts were AMD EPYC with AVX-512. One deployment ran `all-targets.yaml`, `steady.yaml` twice, `three-bursts.yaml` and `payments-during-file.yaml` twice. Each loss began in the first 0.5 s of a slot and lasted 62 s. Timelines come from the signers' and nodes' logs.

## At `134991f6`

Every promise held, and all 4.9 million transfers settled.

| Times in s | Target | p50 | p99 | Slowest | Stolen, %: mean (worst host) |
|---|---|---|---|---|---|
| Steady, 33 slots | 1 | 0.59, 0.57, 0.58 | 0.93, 0.86, 0.85 | 2.4, 1.6, 2.2 | 9 (33), 7 (30), 7 (34) |
| A 10x burst of 5 slots | 2 | 0.82, 0.83, 0.90 | 1.47, 1.32, **2.04** | 2.3, 2.1, 2.9 | 4 (15), 6 (24), 6 (38) |
| Others during the file | 2 | 1.02, 1.04, 1.04 | **2.05**, 1.77, **2.05** | 2.4, 2.0, 2.4 | 6 (28), 7 (29), 9 (29) |
| The minute from a loss | 3 | 0.64, 0.65, 0.63 | 1.70, 2.08, 1.26 | 2.1, 2.6, 1.9 | 6 (44), 5 (40), 5 (38) |
| The same in a burst | 4, median | 0.88, 0.94, 1.61 | 2.99, **6.72, 5.51** | 3.5, 7.9, 6.2 | 3 (16), 6 (36), 8 (35) |
| Steady with an MTU of 1,500 | 1 | 0.79 | **1.34** | 2.4 | 14 (48) |
| 10,000/s on 120 nodes | 2 | 0.70, 0.72, 0.74 | 1.65, 1.57, **2.12** | 2.1, 2.3, 3.2 | 7 (22), 6 (20), 5 (24) |

The steady runs' `fast_certificate_share` was 0.988, 0.992 and 0.988, against 0.99. Transfers that were due just before the second loss in a burst took up to 8.3 s.

**6.72 s: the backup's builder had dropped the transfers.** The lost proposer's initial segment reached 35 survivors, and one of them was that builder. Its head passed those nonces, so it dropped the candidates (FORWARD-4), and then reorganized to its own view change. A sender that never saw the lost segment had no reorg, and still counted them as sent. They and their accounts' later transfers missed all 12 segments of that slot. The five banks whose node logged the reorg had no late transfer; the other 35, on all three clients, all had some. We had blamed heron for an earlier loss of 8.05 s, and had assumed that a sender sees every reorg that its receiver does. Now a view change clears what counts as sent to its proposer (SEGMENT-FORWARD-1).

**5.51 s: two lost proposers in a row.** The first slot's first backup was lost too, and the second signed after 1.6 s. In the next slot the same signer missed its first turn at 0.98 s and signed at 2.79 s, presumably because a backlog of 8,656 had lengthened its R and T. Then 12,185 transfers took 1.5 s.

**A last segment without a quorum** decided the burst's 2.04 s and the slowest transfers of the first two runs at 10,000/s. The next builder waits 500 ms for its certificate. On 120 nodes, all 17 segments signed from 5.55 to 5.80 s into their slot had a quorum, and none of the six later ones. On 600, two in bursts failed at 5.71 and 5.74 s. The signer's margin is now larger (SEGMENT-PROPOSE-1).

**The file** makes segments of 3,600 transfers, so others meet [a burst's gap at the slot's end](where-the-time-goes.md#cut-pushes-and-orphaned-transfers). In the first run a proposer also stopped after four segments, for an unknown reason.

**The third run at 10,000/s** was slowest for the busy sender, whose acknowledgements took 2 s in one slot. The one machine of all 40 banks had 30% of its time stolen then; we did not establish that as the cause.

**With ordinary packets** a segment was final 540 ms after its signature, against 355. The hosts were also more contended, so one run does not separate the two.

## At `9ccce300`, on slower hosts

**The question:** what do those two changes gain? The same recordings ran on new hosts, followed by three more losses in a burst with the same timing. Every promise held, and all 1.66 million transfers settled. **Every row was worse, so the run does not answer it.**

| Times in s | Target | p50 | p99 | Slowest | Stolen, %: mean (worst host) |
|---|---|---|---|---|---|
| Steady, 33 slots | 1 | 0.68, 0.84, 0.86 | **1.05, 1.44, 1.45** | 1.7, 3.2, 2.4 | 11 (33), 14 (46), 16 (47) |
| A 10x burst of 5 slots | 2 | 1.62, 1.46, 1.44 | **2.91, 2.99, 2.83** | 3.8, 3.9, 3.9 | 13 (37), 11 (37), 10 (33) |
| Others during the file | 2 | 1.35, 1.72, 1.47 | **2.50, 3.83, 2.35** | 3.0, 7.3, 3.9 | 12 (37), 12 (42), 13 (39) |
| The minute from a loss | 3 | 0.88, 0.79, 0.86 | 1.53, **6.83**, 2.34 | 2.0, 7.4, 2.7 | 16 (54), 12 (51), 13 (51) |
| The same in a burst | 4, median | 3.46, 1.75, 1.90 | **9.57, 4.63, 4.12** | 12.4, 5.3, 4.5 | 9 (43), 7 (33), 11 (51) |
| Three more | 4, median | 3.21, 2.37, 1.87 | **7.90, 5.67, 4.02** | 8.9, 9.9, 5.6 | 12 (44), 10 (42), 12 (40) |

**These hosts were slower.** 12% of the CPU time was stolen, against 7%. In the first 33 slots the median host also needed more CPU time for programs that had not changed: 14% for our sampler of its counters and 10% for its tunnels. The signers needed 17% more, and the three clients 23 to 28%. A burst's cycle was 700 to 900 ms instead of 370 to 450, mostly from the signature to the votes. Longer cycles make larger segments, so with 15 nodes on four cores, a quarter less speed doubles a burst's p99.

**6.83 s: a cut push still splits the votes.** The proposer signed its second segment as its site was lost, and 43 survivors voted for it. The backup signed 1.1 s later and got the other 377 votes, so the rest of the slot finalized nothing. We had expected SEGMENT-STATUS-2 to spread that segment in time. Without a trace we do not know why it did not.

**9.57 s: two backups collided.** The first backup's backlog was signed at 3.28 s, and its median vote came a second later. The second backup signed at 4.05 s and took 21 votes, which left 399 of the 400 needed. The next slot's second segment then also missed its quorum.

**7.90 s:** a proposer and two backups were lost, and the backlog needed 2.7 s for its votes.

In the 17 slots with a view change, no more than 47 of the transfers that were due within 0.5 s of the slot's start missed that slot. We do not know whether any of them had the race that the first change removes.

## Hosts or code

**The question:** on one set of hosts, is `9ccce300` slower than `134991f6`?

Six new deployments alternated on a third set of hosts, which were not loaded beforehand. Each ran 5 steady slots from the genesis and then 4 of a burst. 12 to 15% of the CPU time was stolen, and 46 to 50% on the worst host.

| p50 / p99, s | `9ccce300`: steady | Burst | `134991f6`: steady | Burst |
|---|---|---|---|---|
| First pair | 0.82 / 1.59 | 1.12 / 2.06 | 0.86 / 6.68 | 1.09 / 1.75 |
| Second pair | 18.3 / 32.9, unfinished | 1.71 / 8.46, unfinished | 0.77 / 1.19 | 1.28 / 2.70 |
| Third pair | 0.78 / 1.32 | 1.25 / 2.18 | 0.77 / 1.21 | 1.17 / 2.37 |

**The earlier commit misses the targets on such hosts too,** and the finished runs show no difference in the median or in the nodes' CPU time. They are too few and too short to show a small one. Every promise held in those five. The 6.68 s is a first slot without a block; the genesis was only 16 s after the deployment's creation.

**In the unfinished run,** the one machine of all banks had 43 to 61% of its time stolen and little idle time, while the nodes finalized every slot. All 89,538 transfers that the banks signed settled. But 105 rows of two banks, due in the first 25 s, were never signed, although later rows of the same accounts were; the figures above leave them out. The recorder was still waiting for them ten slots later, when our script's timeout ended it. **The cause is not established.** Probably `Outbox.Submit` returned an error for them, which the load reports only at its end. That run's check failed: it was interrupted, and two hosts' signature logs were missing. Its first P3 report is for a slot whose blocks were in those logs, and the other logs have one root for each position. It also reported P5, as it would when it lacks 30 signers' finalize votes; we did not verify that explanation.
