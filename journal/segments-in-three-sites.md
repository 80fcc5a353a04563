# Segments on 600 nodes in three sites

**The question.** One machine cannot run 600 nodes at the full segment rate, and 120 nodes differ from 600 in ways that bear on the targets. A member then has one node in each site, so its push cannot miss a live node, and its votes need no sum across sites. At 600, where does a segment's time go, does pacing leave 16 segments a slot, and does a push still reach a quorum when a site is lost?

**The network.** 40 hosts of 4 cores with 15 nodes each, in sites of 14, 14 and 12 hosts. Each member has nodes in all three. The recorder and all 40 banks run on one more host in the first site, which also has each bank's first node.

## The first run

One deployment at `6c95a997`, one short recording for each row. Every promise held and every result was right. The hosts' tunnels took a sixth of their CPU time, the nodes and signers a third.

| | p99, s | Segments a slot | From the signature, p50 ms: imported, certified, finalized |
|---|---|---|---|
| The chain's first 12 slots | 0.99 (p50 0.67) | 15.9 | 137, 274, 436 |
| A 10x burst | 2.56 | 5 to 7 | about 500, 700, 870 |
| Others during a file of 72,000 rows | 4.08 | 7 to 8 | about 500, 680, 850 |
| The minute after the site's loss | 12.1 | 13 | 149, 320, 517 |

A round takes 145 to 160 ms, because a member's own votes cross between sites before its sum and the certificate do. The slowest steady transfers just missed a slot's last segment, and the initial one was signed 50 ms later than the others.

**The wrong guess** was that a lost site would break the push, since both of a member's pushed links are dead with a probability of 7.5%. The fallback to gossip was built for that, and segments flowed. **The 12 s came from two backups that signed within 13 and 34 ms of each other,** in two slots in a row, although their views should be 562 ms apart. The votes split 278 to 142 and 221 to 199, with 400 needed. Both slots fit one explanation: the timeout has twice the signer's own pacing delay, which is four times a noisy measurement, and the two signers' values differed by one step.

## The second run

At `86f989f1`, backups took turns, segments of up to 4,096 transfers were pushed, and each bank started at another of its member's nodes in the first site, since the first three hosts had been the busiest. These hosts were faster (22.7 ms a segment against 28), so the gains are not the code's alone. Every check of the history passed.

| | p99, s | What the slowest 1% met |
|---|---|---|
| 64 slots from the genesis | 3.14; 0.77 from slot 3 | Slots 1 and 2 had no second segment from their proposers |
| A 10x burst | 3.16 | Two banks' nodes, on saturated hosts, fell a second behind and then reported nothing as finalized for 3 to 5 s. Each newer proof displaced the one that waited |
| Others during the file | 2.96 | One initial segment took 24,758 rows |
| Three losses | 2.42, 2.70, 6.28 | In the third, heron nodes forwarded nothing to a backup that had taken over. Before that, the proposer and two backups were all lost, which costs 4.1 s |

We blamed teal for the first slots, because it had built both. The next run had the same gap with heron, whose initial segment was empty. The first routes had been signed before gossip had a mesh, and were never published again.

With an MTU of 1,500 (`c11ec2d5`, 32 slots), the p99 was 1.39 s, and 1.17 s from slot 3. Those hosts lacked AVX-512 and were two thirds busy, so the run does not isolate the MTU.

## The third run

At `38779437`, with those four causes removed, on hosts like the second run's. One recording each.

| | Target, s | p99, s | Maximum, s |
|---|---|---|---|
| The chain's first 12 slots, each with 16 segments | 1 | 0.92 | 1.40 |
| A 10x burst | 2 | 1.66 | 2.93 |
| Others during the file, which took 14.7 s | 2 | **2.20, missed** | |
| Two losses | 3 | 1.54, 1.45 | 2.68, 2.20 |

In the first 12 slots 97.8% of the certificates were fast, against the file's 99%; over the second run's 64 slots, 99.8% were. Two losses are too few to meet a run of lost backups again. A loss during a burst was not measured.

## The fourth run

**The question.** During the file, a slot's last segment missed its vote deadline, which gave other payments their p99 of 2.20 s. At `4852a894` the signer times its last request by the segment's whole spread. Does that meet the target of 2 s without costing the steady load?

One deployment on AMD EPYC hosts with AVX-512 (22 to 23 ms a segment), recorded in this order:

| | Target, s | p99, s | Maximum, s |
|---|---|---|---|
| 64 slots from the genesis, 15.98 segments a slot | 1 | 0.95 (p50 0.57) | 2.43 |
| Others during the file, which took 15.8 and 15.2 s | 2 | 1.82, **2.05, missed** | |
| A 10x burst, after each file | 2 | 1.33, 1.68 | |
| Three losses, each during a 10x burst | 4, for the median | 10.73, **5.23, missed**, 2.59 | 11.93, 6.50, 4.22 |

**The file's target was met in one recording of two.** No segment took more than a second to finalize in either. In the second, two slots' last segments were signed at 5.1 and 5.0 s, so the next initial ones followed 1.0 and 1.1 s later with 4,247 and 5,725 transfers, and those had nearly all of the slowest payments. The file took 0.6 to 1.1 s longer than in the third run. The old signer did not run on these hosts, so neither difference is shown to be the change's alone.

The steady load met its target with 99.6% fast certificates, and only one slot had 15 segments. Two thirds of its slowest 1% came through two banks' nodes; we did not find the cause.

Each loss lasted 73 s. In the first, a segment of 4,073 transfers, signed 4.5 s into the loss's second slot, got no certificate. The next slot had one segment, certified only after that slot's end, so nothing was finalized for 9.5 s. We did not find out why the votes were late. The bursts' first slots, before each loss, had a p99 of 1.81, 2.17 and 2.40 s. Every check of the four histories passed, and every transfer settled.
