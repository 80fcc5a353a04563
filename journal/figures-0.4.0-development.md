# Figures from the development of 0.4.0

These are from earlier commits with segments, which each section names. [docs/benchmarks.md](../docs/benchmarks.md) has the current ones and the general method. A cell lists each run.

## 600 nodes in three sites

`separate-machines/*.yaml`: 40 hosts of 4 cores, 80 ms round trips, 0.1% loss and 1 Gbit/s from a host to each other site. Each member has nodes in all three sites, and all banks are in the first. A *lost* site has 30% of the stake and silently drops all packets. The hosts' tunnels carry packets of up to 60,000 bytes, which shortens TCP's slow start, and take a sixth of the CPU time.

Except in the last row, the hosts had [the shipped sysctl](../docs/operator/node.md#systemd) and the programs traced their frames. The first four rows are one deployment, in which other machines stole 10% of the CPU time (58% on one host).

| p99 to finality | Target, s | Measured, s | Slowest transfer, s | Commit | File |
|---|---|---|---|---|---|
| The standard load, 33 slots from the genesis | 1 | **1.25, missed** (p50 0.60) | 2.7 | `f7eb2058` | `all-targets` |
| Others' payments during a file of 72,000 rows, which takes 13.7 s | 2 | **2.03, missed once**, 1.80, 1.89 | 2.4 | `f7eb2058` | `all-targets`, and its file alone twice |
| The minute after a site is lost | 3 | 1.26, 2.02, 1.66 | 2.6 | `f7eb2058` | `all-targets` |
| The same during a burst of ten times the load, median of three | 4 | 1.90 (1.90, **8.05**, 1.65) | 11.5 | `f7eb2058` | `all-targets` |
| 10,000/s for 20 slots, a quarter from one account and a quarter to one: 120 nodes, 8 cores a host, 6% stolen | 2 | 1.46 (p50 0.70) | 2.0 | `683b9634` | `hot-accounts-120-nodes` |
| The standard load for 32 slots with an MTU of 1,500, on slower hosts without AVX-512 | 1 | **1.39, missed**; 1.17 from slot 3 | | `c11ec2d5` | `latency` |

The steady load missed its target in one slot, whose proposer's signer was on the most contended host; without that slot the p99 is 0.84 s. On quiet hosts, 64 slots at `4852a894` had **0.95 s**. The bursts' first 9 s, before each loss, had a p99 of 1.3 to 1.7 s. **The median for a loss in a burst is not dependable.** The two fast losses took none of the burst's proposers, which holds for about a third of losses; at `e1ba8dd5`, on more contended hosts, three losses took 4.53, 3.54 and 8.33 s. [The journal](where-the-time-goes.md) has the phases, the causes and the earlier runs.

Prysm's p99, measured separately with the same slot and epoch length, is 571 s.

## One machine

32 AMD EPYC cores. The commit and release 0.3.0 (`4fd8e116`) alternated three times; the host was contended in some runs of both.

| `latency-120-nodes.yaml`: 40 ms on every link, slots 6 to 16 | Target | `9b268135` | 0.3.0 |
|---|---|---|---|
| p99, s | 1.1 | **0.76, 0.75, 0.78** | 6.71, 6.65, 7.43 |
| CPU ms a slot | | 528, 517, 559 | 117, 106, 162 |
| The difference for each of the 15 further segments, ms | 12 | **27, missed** | |
| CPU ms a slot of an idle network of 30 nodes | no more | 44, 45, 45 | 45, 44, 50 |

The next table's runs were **not alternated** with 0.3.0's, which are from other machines of that type. They have the clients of `abc56bc9` and a prototype of the signer's pacing in `c49f1fc8`.

| 600 nodes without delay | Target | With segments | 0.3.0 |
|---|---|---|---|
| p99 in slots 3 to 8, s | half | **2.66, 2.76** | 9.23, 8.20, 7.67 |
| p99 at four times the load, s; for four slots, and three in 0.3.0 | no worse | 13.2, 12.9 | 17.0, 17.5, 10.2 |
| p99 with 2 s slots, s; for 23 slots, and 40 in 0.3.0 | no worse | 20.4, 9.1 | 63.9, 42.4, 6.8 |

That machine makes five to seven segments a slot, and is full at four times the load. At `f86a8ed8`, peak anonymous memory at the standard load was 78 to 81 MiB (target 110; 0.3.0 had 72 to 73). The journal has [the overloads' causes](overload.md), and says [where a segment's CPU time goes](segment-cost.md).

## Failures on 120 nodes

One machine of 32 cores, 40 ms on every link. Each figure is the p99 over the fault's minute in `failures/series-degraded.yaml`: three runs at `cb2e3d62` on an AMD EPYC, and one at `04d4b7bd` on a Xeon. Both hosts were contended at times.

| Fault | Target, s | `cb2e3d62` | `04d4b7bd` | Slowest transfer, s |
|---|---|---|---|---|
| 30% of the stake flaps | 3 | **8.72, 3.48**, 2.59 | **8.35** | 9.7 |
| 30% pauses | 3 | 2.22, **3.13**, 2.37 | 2.07 | 6.4 |
| A third votes 0.5 s late | 3 | 1.71, 1.42, 1.74 | 2.10 | 2.5 |
| Half of the clocks are 0.5 s behind | 2 | 0.75, 1.53, 0.76 | 0.74 | 2.2 |
| Half are 0.9 s ahead | 5 | 0.78, 1.29, 1.48 | 0.77 | 6.8 |
| A third withholds its blocks | 4 | 2.37, 2.05, 2.45 | 1.57 | 3.2 |

In the run with 8.35 s every phase was several times slower than usual, for an unknown reason. Two later runs of `flapping-stake.yaml` at that commit had 1.45 and 1.75 s. With a third withholding, a slot's proposer and its three backups are all faulty in about one minute of nine, and transfers then wait 8 to 9 s. With 7 of 20 members omitting one large bank's transfers, 60 nodes had a p99 of 7.0 s, and the slowest took 19 s. [The journal](failover.md) has the causes.

The next table has three runs of `failures/series-removed.yaml` on the AMD EPYC, alternately with an earlier commit. In the second run of `9b99cc87` the host withheld about a sixth of the CPU time.

| Fault | Target, s | `9b99cc87` | Slowest transfer, s | `48c12dc2` |
|---|---|---|---|---|
| The proposer is killed | 3 | 1.22, **3.71**, 1.19 | 4.6 | 1.25, 1.19, 1.19 |
| The proposer is paused | 3 | 1.09, 2.04, 1.48 | 2.9 | 1.06, 1.09, 1.12 |
| Every process is killed in turn: the worse of two minutes | 2 | 1.49, **2.26**, 1.49 | 2.9 | 1.80, 2.24, 1.66 |
| 30% of the stake is lost silently | 3 | 1.71, 1.74, 1.27 | 2.6 | 0.92, 2.00, 1.77 |
| The same in a burst of ten times the load | 4 | 2.79, 2.62, 1.74 | 3.5 | 4.05, 4.24, 3.36 |

## Joins and stalls

One run each on Intel cores of a machine that was also running tests: `join.yaml` at `9b99cc87` on 16, of which its 120 nodes use 9, and the stall at `4852a894` on 32. Every promise held.

| Scenario | Target | Measured |
|---|---|---|
| `join.yaml`: the slowest of three single nodes is ready | 3 s | 2.3 s |
| The slowest of 50 | 12 s | **21.9 s, missed** |
| `stall-short.yaml`: memory over the healthy peak | 1.25 | 1.15 |
| Slots until finality resumes | 16 | 3.0 |

A new node replays up to 512 segments for each epoch.

Both `cpu-spike*.yaml` files passed once at `--nodes 60 --members 20` on eight cores. `cpu-spike.yaml` **failed** with its 120 nodes on those, which were 99% busy before the spike.

## Beside CometBFT

[`bin/bench latency`](../bench/README.md#latency-beside-cometbft) at `3c9181b2` on 32 cores: 39 nodes, 40 ms on every link, 333 transfers/s for 24 s, both tuned for latency. Puddlewick has 4 s slots and an interval of 129 ms, the best of four settings in these same runs.

| | Target | Puddlewick | CometBFT v0.40.1 |
|---|---|---|---|
| p99, s | half | **0.354, 0.358, 0.358** | 0.851, 0.876, 0.877 |
| CPU ms a second | no more | 224, 240, 233 | 490, 495, 481 |
| With `--kill-proposer`, for 20 s at `979a1d06`: p99, s | | 0.54, 0.52, 0.53 | 1.40, 1.38, 1.34 |
| The slowest transfer then, s | | 0.73, 0.75, 0.74 | 1.64, 1.61, 1.63 |

## Four nodes with one core each

`bin/bench --suites capacity --clients mixed --rate 40000` for ten slots, alternately with 0.3.0 on an AMD EPYC. [bench/README.md](../bench/README.md) defines *sustained*, which is the target.

| | `4852a894` | 0.3.0 |
|---|---|---|
| Sustained | yes, **no**, yes | no, yes, yes |
| Finalized a second | 41,200, 35,500, 41,200 | 36,500, 39,800, 39,800 |
| p99, s | **17.0, 17.7, 13.0** | 16.2, 7.9, 7.7 |
| Busiest core | 97%, 92%, 96% | 94%, 93%, 90% |

Above 11,000/s, a network that has fallen back to one block a slot stays there, and [that change leaves a backlog](overload.md#40000s-on-four-cores). Single clients at 50,000/s were not measured on an idle machine.

## Instant payments

[`bench/instant`](../bench/README.md#instant-payments) at `c9bbd44f` on 11 cores: 12 nodes in three sites, 11 members, 80 ms round trips between sites and gateways, and 200 ms for the beneficiary's bank to decide. Each run took 30 s, and every payment settled at both banks.

| From the payer's request to its pacs.002 | Target, s | p99, s |
|---|---|---|
| 333/s among all members | 2 | 0.85, 0.85, 0.86 |
| 2,000/s from one gateway to ten members | | 1.15, 1.03, 1.19 |

## One bank

Three nodes without delay. All but the second row are from a busy machine; the journal has the methods for [latency](bank-latency.md) and [accounts](bank-commands-at-scale.md).

| | Target | Measured |
|---|---|---|
| One payment on an idle network, p50 (`bin/bench --suites bank`) | within 100 ms of the node's 31 ms | SDK 32, gateway 29, `transfer send` 65 ms |
| What the outbox adds at 3,333/s, p99 (`BenchmarkConcurrentPay` at `e1ba8dd5`) | 20 ms | **179, 30, 26 ms, missed**; p50 32, 12, 12 |
| Other accounts' payments beside a file of 72,000 rows, p99 | 2 s | 0.44 to 0.85 s |
| CPU time of `transfer send`, `transfer status`, `receipt` and `account show` with 10 million accounts | twice that with 100,000; 200 MiB | 42 to 59 ms against 26 to 46; 35 MiB |
| CPU time of `governance create issue` and `sign` with 10 million accounts (one run at `372469b7`, one node) | the same | 60 and 30 ms against 50 and 20; 42 MiB |
| A machine's first command, and `account list`, in that run | the same | **7.2 and 8.9 s against 0.26 and 0.15, missed**; 159 MiB |

`bin/bench --suites failover --clients mixed`: four nodes, at `282db1ec` and `e1ba8dd5`. The p99 covers only the 8 s from the fault, or the restarts.

| The bank's node; p99, s | Target | SDK | Gateway | `transfer send` |
|---|---|---|---|---|
| Is killed | 3 | 0.40, 0.40 | 0.40, 0.40 | 0.41, 0.39 |
| Is paused | 3 | 0.86, 0.84 | 0.86, 0.85 | 0.74, 0.77 |
| Runs for 50 ms in every 450 | 3 | 0.71, 1.04 | 0.72, 1.04 | 1.05, 1.14 |
| Every node restarts in turn | 2 | 0.42, 0.50 | 0.43, 0.50 | 0.47, 0.51 |

## An hour at 10,000 transfers a second

[`bin/bench soak --slots 600`](../bench/README.md#an-hour-on-pruning-nodes) at `282db1ec`, once: 10 million accounts, three pruning nodes with two cores each, and all 40 banks in one process on two more. Files were on tmpfs, and a test suite shared the cores for part of the run. All 36,007,820 results and the final balances were right. `audit` reproduced every state root from the archive alone, in 199 s on eight cores.

| Range over the epochs | Target | Measured |
|---|---|---|
| The banks' p99 | flat | **0.9 to 15 s, and once 99 s, missed.** The whole hour: p50 0.48 s, p99 45 s |
| The nodes' own p99, from their acknowledgement, from the fourth epoch | | At most 1.5 s, and once at most 7.5 s |
| Peak anonymous GiB of heron, coot and teal, from the fifth epoch | flat | 1.8 to 2.0, 2.7 to 2.9, 1.0 |
| Their peak disk, GiB | flat | 3.0 to 3.7, 2.1 to 3.1, 2.1 to 3.1 |
| Their cores | | 1.0 to 1.2, 0.7 to 0.9, 0.4 to 0.6 |

The banks' process was [short of CPU time](soak.md), and grew from 2.4 to 6.1 GiB. The archive took 4.8 GB, and its export 0.03 cores.

## The archive

A devnet of six nodes and six members with 10,000 accounts, 1 s slots, 8-slot epochs and `--retain-epochs 2`, filled by `puddlewick load`. Readers use one pruning node of each client and the archive; the export reads a node with all history. The small history has 9,885 transfers in 147 blocks (1.4 MB). The large one has 5.28 million in 6,200 to 7,500 blocks (700 MB); member 1 has 1,667 accounts and 1.6 million of them. Three runs each, in the page cache. **Other work saturated the nine cores,** so compare CPU times. Each statement of one account was compared with the one from a full node, and with its rows in the member's.

| | Small: wall, s | Large: wall, s | CPU, s | Peak MiB |
|---|---|---|---|---|
| `archive export` from the genesis | 1.2 to 1.3 | 18 to 34 | 37 to 44 | 50 |
| The same, when it is current | 0.6 to 0.8 | 1.0 to 2.8 | 1.3 to 1.6 | 60 |
| `archive verify` | 0.2 | 11 to 29 | 31 to 37 | 42 |
| `audit --archive` | 0.4 to 0.5 | 53 to 169 | 171 to 184 | 203 |
| `statement --account` from a full node | 0.1 | 5.9 to 9.2 | 12 to 14 | 134 |
| From a directory | 0.1 | 6.3 to 7.7 | 11 to 12 | 136 |
| From nginx | 0.1 | 6.0 to 10.5 | 11 to 13 | 209 |
| From Python's `http.server`, without `Range` | 0.1 | 14 to 17 | 15 to 16 | 137 |
| `statement --member` from a directory | 0.1 | 15 to 24 | 25 to 27 | 808 |
| `feed` from a directory | 0.1 | 15 to 26 | 24 to 25 | 72 |
| `receipt get ID` from a directory; from nginx | 0.05; 0.06 | 0.1; 0.4 to 0.5 | 0.1; 0.4 | 26; 95 |
| A new gateway, from listening to its first settled payment, through nginx | 0.1 to 0.4 | 20 to 29, for 1.2 GB | 34 to 37 | 173 |
| The same from its sibling's fresh backup | 0.1 | 0.1, with no request to nginx | 0.2 | 32 |
| `outbox backup`, of 402 MB | 0.03 | 1.1 to 1.2 | 0.8 | 24 |
| The same with `--incremental`, after one payment | 0.02 | 0.02 to 0.04 | 0.03 | 30 |

The archive took 132 bytes a transfer and 716 an empty block, and the outbox 250 bytes a payment. A first payment that waits over 5 s gets 503, and was repeated.

With a million accounts and 83 blocks (one run), the export took 0.4 s of CPU time and 32 MiB, and `statement --member` for 333,333 accounts 2.7 s and 113 MiB. An audit of 55 blocks with 7,442 transfers took 4.2 to 4.7 s and up to 546 MiB, of which the genesis alone takes 3.5 to 3.7 s (three runs each).
