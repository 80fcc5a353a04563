# Capacity of four nodes with one core each

## Problem

The target is 16,667 transfers/s, sustained and finalized, for each client. A short run can flatter a node in three ways: a backlog hides in its pool, a proposer borrows other cores, or the generator falls behind and offers less than it says.

## Method

[bench/README.md](../bench/README.md) has the definitions. The choices:

| Question | Options | Choice |
|---|---|---|
| What is "sustained"? | Everything final in the end; finalized transfers over the whole run; the slope of the backlog | The slope, sampled at each slot's end. The first passes any rate, because the drain finishes the work. The second mixes in the start and the drain |
| From which count? | Acknowledged or due | Due. A node that answers slowly would otherwise have no backlog |
| Steps on one network, or a network for each rate? | | A network for each, about 100 s. The backlog of a failed step would count against the next, and the block limit is a genesis parameter |
| Checkpoints | 32 slots, or 4 | 4 by default, so that a ten-slot run ends. It holds an eighth of the unfinalized blocks, so memory needs the five-epoch run |
| Import | The node's timer, or the process's CPU time | Both, on a node that replays blocks it has never seen. A validator has verified many of a block's signatures before, so its timer flatters it |

## Before tuning

One run for each rate, on an idle 8-core machine for each client, at commit 6ab960e: 11 slots, with node 0 being profiled. Every result and balance was right in every run. These are first measurements, from before the clients were tuned against them.

| Client | Offered/s | Goodput/s | Backlog growth | CPU ms per 2,000 | Busiest core | Anonymous MiB | p99 inclusion, s |
|---|---|---|---|---|---|---|---|
| heron | 15,278 | 15,284 | -0.6% | 71 | 58% | 145 | 11.1 |
| | **16,667** | 15,930 | **+4.8%** | 80 | 70% | 191 | 17.1 |
| coot | **16,667** | 18,501 | -18.5% | 62 | 60% | 337 | 25.7 |
| | 18,751 | 18,779 | -1.9% | 63 | 66% | 561 | 52.3 |
| | 20,834 | 14,583 | +29.7% | 86 | 66% | 590 | 76.2 |
| | 25,001 | 12,596 | +46.5% | 121 | 83% | 742 | 100.8 |
| teal | **16,667** | 16,681 | 0.0% | 62 | 56% | 244 | 8.1 |
| | 22,918 | 22,919 | +0.6% | 54 | 65% | 439 | 9.6 |
| | 25,001 | 24,238 | +2.0% | 55 | 68% | 359 | 16.3 |

So heron sustained 15,278/s and missed the target, coot 16,667/s, and teal 22,918/s. coot failed 18,751/s on its finality latency.

At twice those rates, with pools of one block, banks were refused (1,223 to 3,546 requests) and goodput held: heron 16,879/s, coot 16,207/s, teal 28,327/s. With the default pool of four blocks, coot's goodput fell as the offered rate rose, and no request was refused within the run (the table's 20,834 and 25,001). The `overload` suite alone would not have shown that; the search's failed probes did.

Cold import at commit 92f26d6 or shortly after, µs a transfer by the node's timer and in process CPU time: heron 13.1 and 14.3, coot 15.0 and 15.4, teal 20.3 and 21.2 (one run each, idle machine). On a machine with a load average of 60 to 120, heron took 17.7 and 24.1 µs of CPU time in two runs. So CPU time, too, depends on the machine's load.

## After tuning

Commit 4127aaf. Every result and balance was right in every run. [docs/benchmarks.md](../docs/benchmarks.md) has the medians.

**Against the baseline.** Four networks ran side by side on a 32-core virtual machine (AMD EPYC family 25). heron alternated between the two versions, while the other networks ran the new programs every time and so serve as controls. In run order:

| | Old | New | Old | New | Old | New |
|---|---|---|---|---|---|---|
| heron, CPU ms a slot at 16,667/s | 3,750, **not sustained** | 2,098 | 2,840 | 2,739 | 2,830 | 2,307 |
| heron, CPU ms a slot at 333/s | 396 | 261 | 428 | 284 | 361 | 248 |
| heron, import in µs of CPU | 13.3 | 17.7 | 15.2 | 16.4 | 13.0 | 12.5 |
| coot's import (control) | 14.3 | 16.5 | 14.8 | 16.6 | 14.3 | 13.7 |
| teal's import (control) | 14.0 | 19.3 | 14.7 | 17.5 | 14.1 | 14.0 |
| Seconds that the cores waited for the host | 275 | 56 | 98 | 378 | 1 | 1 |

A slot costs a fifth less at 16,667/s and a third less at 333/s. The import shows no gain on this machine. heron's two slow imports are not evidence of a regression, because the unchanged controls were slow in the same runs. The likely cause of no gain is a processor without AVX-512, but the runs did not record its flags. So the import was repeated on 8-core Zen 5 virtual machines, which have it, with the two herons alternating on one:

| µs a transfer, three runs | The node's timer | Process CPU time |
|---|---|---|
| heron, baseline | 18.7, 17.0, 17.2 | 20.0, 18.3, 18.4 |
| heron | 9.2, 9.0, 8.7 | 11.4, 11.3, 10.8 |
| coot | 9.9, 10.5, 12.1 | 11.6, 12.3, 14.3 |
| teal | 12.0, 12.5, 12.8 | 12.4, 13.2, 13.3 |

heron gains 39% in CPU time. It meets 10 µs by its timer, but not with the download and storage. Forty minutes earlier the baseline took 12.1 and 12.9 µs on the same machine, so only alternating runs can be compared.

**Saturation.** Two searches for each client, on different 8-core Zen 5 virtual machines; the first profiled node 0. The baseline has one.

| Client | Sustained/s | Not sustained/s | At that rate: busiest core | Head on all nodes, s | Goodput/s at twice the sustained rate | Refused requests |
|---|---|---|---|---|---|---|
| heron, baseline | 18,900 | 19,950 | 73% | 9.3 | | |
| heron | 32,500 | 34,938 | 69% | 3.6 | 39,438 | 1,901 |
| | 33,600 | 35,700 | 65% | 3.6 | 40,510 | 2,307 |
| coot | 32,500 | 34,938 | 61% | 5.9 | 35,330 | 2,453 |
| | 25,536 | 26,880 | 56% | 4.3 | 31,354 | 1,652 |
| teal | 32,500 | 34,938 | 70% | 3.8 | 38,348 | 1,339 |
| | 37,800 | 39,900 | 63% | 3.4 | 44,261 | 1,172 |

| Share of node 0's profile at 42,250/s | heron | coot | teal |
|---|---|---|---|
| Ed25519, wherever it is called | 36% | 55% | 46% |
| Submissions, with their signatures | 26% | 43% | 37% |
| Block import, with its signatures | 10% | 25% | 28% |
| Compaction | 15% | | |

- No core is full. A block needs over half of its slot to reach every head, and coot's up to a whole slot. That supports the serial path as the limit, but its stages were not timed.
- Goodput in overload is 9 to 23% above the sustained rate. So a ten-slot probe probably also fails on a backlog that would have levelled off. No rate above 16,667/s was run for five epochs.
- The machines' speed drifted. On one of them heron's cost rose from 27 ms for 2,000 transfers at 32,500/s to 36 ms at 34,938/s, and the generator's from 1.4 to 2.2 cores. The searches' last steps of 5 to 8% are finer than that noise.
- In heron's second overload, two banks left a node that had included none of their transfers for eight blocks, and returned 7 to 13 s later.

## Wrong guesses

- **That a node saturates when its core is full.** At the first rate that failed, the busiest core was at 66 to 70%. A transfer costs a node 27 to 40 µs in all, about twice the cold import. The likely limit is the serial path in one slot: the next proposer must import a block, verify what the others forward and build, while the others wait. This is an inference from the idle time, which the head delays above support.
- **That the generator would be the limit.** It used 2.2 of its 4 cores at 45,836/s, and a signer at most 128 ms a slot.
- **That coot's negative growth was noise.** Its slot 2 had no transfers at any rate. Its nodes took three slots to connect at start-up, so their signers fenced the first slots, and the run began with an extra slot of backlog. That inflates coot's latencies and goodput above, and may have cost it the 18,751/s probe. A load now starts after the first block.

## Endpoints

Node CPU ms a call at commit 92f26d6 or shortly after, with 90,500 transfers in a few blocks. One run each, on one idle machine.

| | heron | coot | teal |
|---|---|---|---|
| Submit 1 / 100 / 10,000 | 0.66 / 4.7 / 311 | 0.68 / 3.6 / 216 | 0.62 / 5.1 / 259 |
| Final status of 1 / 100 / 10,000 | 0.24 / 1.8 / 101 | 0.24 / 4.4 / **386** | **10.7** / 14 / 129 |
| Account | 0.18 | 0.16 | 0.21 |
| Feed page of 100 / 10,000 | 11 / 41 | **52** / 161 | 10 / 74 |

The worst gaps were small queries against large blocks, which no steady load shows. The same at commit 4127aaf, as the median of three runs on 8-core Zen 5 virtual machines:

| | heron | coot | teal |
|---|---|---|---|
| Submit 1 / 100 / 10,000 | 0.62 / 3.4 / 169 | 0.44 / 5.4 / 169 | 0.52 / 3.2 / 160 |
| Final status of 1 / 100 / 10,000 | 0.16 / 1.6 / 116 | 0.16 / 1.5 / 63 | 0.22 / 4.6 / 96 |
| Account | 0.12 | 0.15 | 0.13 |
| Feed page of 100 / 10,000 | 5.7 / 41 | 8.3 / 76 | 5.0 / 65 |

The three gaps in bold are closed. The worst one left is in wall time: coot answers a lone client's batch of 100 after 51 ms, and the others after 5 ms. That matches its 50 ms wait for more signatures to batch. JSON submissions were not timed.
