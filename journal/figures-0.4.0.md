# The figures of 0.4.0

The method is that of [benchmarks.md](../docs/benchmarks.md). A cell lists each run, and **bold** marks a missed target.

The figures are for 0.4.0 at `9ccce300`. Those marked † are for `134991f6`, which lacks two small changes to failover: the resending after a view change, and a larger margin for a slot's last segment. The machines are shared virtual machines, whose speeds differ by up to a factor of two.

To repeat a run, give its file in `scenarios/` to [`scenario run`](../docs/operator/scenarios.md), or to `scenario record` on a [deployment](../docs/operator/deployment.md).

## 600 nodes in three sites

`separate-machines/*.yaml`: 40 AMD EPYC hosts of 4 cores with 15 nodes each, 80 ms round trips, 0.1% loss, 1 Gbit/s from a host to each other site, and [the shipped sysctl](../docs/operator/node.md#systemd). Each member has nodes in all three sites, and all banks are in the first. A *lost* site has 30% of the stake and silently drops all packets. The hosts' tunnels carry packets of up to 60,000 bytes, which shortens TCP's slow start.

There were two deployments. Other machines took 7% of the hosts' CPU time in the first, and 12% in the second, where nodes also needed a quarter more CPU time.

| p99 to finality, s | Target | First deployment † | Second deployment |
|---|---|---|---|
| The standard load, 33 slots | 1 | 0.93, 0.86, 0.85 | **1.05, 1.44, 1.45** |
| A burst of ten times the load | 2 | 1.47, 1.32, **2.04** | **2.91, 2.99, 2.83** |
| Others' payments during a file of 72,000 rows | 2 | **2.05**, 1.77, **2.05** | **2.50, 3.83, 2.35** |
| The minute after a site is lost | 3 | 1.70, 2.08, 1.26 | 1.53, **6.83**, 2.34 |
| The same in a burst; the target is for the median | 4 | 2.99, **6.72, 5.51** | **9.57, 4.63, 4.12, 7.90, 5.67, 4.02** |
| The slowest transfer of the standard load; after a loss; after a loss in a burst | | 2.4; 2.6; 8.3 | 3.2; 7.4; 12.4 |
| The file as a whole takes | | 14.6, 13.5, 13.3 | 17.5, 21.0, 19.4 |
| The standard load with an MTU of 1,500, on hosts that lost 14% | 1 | **1.34** | |
| 10,000/s on 120 nodes, 8 cores a host, a quarter from one account and a quarter to one | 2 | 1.65, 1.57, **2.12** | |

**The targets need hosts like the first deployment's.** In short runs that alternated on one set of contended hosts, the two commits missed alike: 1.59 and 1.32 s for the standard load, against 6.68, 1.19 and 1.21 †. A third run of `9ccce300`, in which the banks' machine lost half of its CPU time, had 33 s and was interrupted.

The standard load's median was 0.58 s in the first deployment; the links' delays and the segment interval allow 0.34. The journal has [the slow runs' causes](three-sites-without-tracing.md) and [each phase's time](where-the-time-goes.md). Prysm's p99, measured separately with the same slot and epoch length, is 571 s.

## One machine

32 AMD EPYC cores, alternately with release 0.3.0 (`4fd8e116`).

| 120 nodes with 40 ms on every link, slots 6 to 16 | Target | 0.4.0 † | 0.3.0 |
|---|---|---|---|
| p99, s | 1.1 | 0.74, 0.75, 0.75 | 6.71, 6.68, 6.65 |
| CPU ms a slot | | 540, 540, 544 | 114, 113, 108 |
| The difference for each of the 15 further segments, ms | 12 | **29** | |

| 600 nodes without delay | Target | 0.4.0 † | 0.3.0 |
|---|---|---|---|
| p99 in slots 3 to 9, s | half | 2.90, 2.43, 2.54 | 7.83, 7.98, 8.11 |
| p99 in four slots at four times the load, s | no worse | **20.1**, 12.8, 10.7 | 15.8, 16.3, 15.4 |
| Peak anonymous memory of any client, MiB | 110 | 88, 86, 87 | 77, 78, 76 |

With 600 nodes that machine makes five segments a slot, and is full at four times the load. The journal has [the overloads' causes](overload.md), and says [where a segment's CPU time goes](segment-cost.md).

| Four nodes with one core each: `bin/bench --suites capacity --clients mixed --rate 40000` | 0.4.0 † | 0.3.0 |
|---|---|---|
| [Sustained](../bench/README.md), which is the target | yes, **no**, yes | yes, yes, yes |
| Finalized a second | 40,000, 36,700, 39,600 | 40,100, 40,100, 40,300 |
| p99, s | 8.0, 7.9, 2.4 | 8.4, 9.1, 10.4 |

## Failures on 120 nodes

`failures/series-removed.yaml` on 32 AMD EPYC cores, with 40 ms on every link. Each figure is the p99 over the fault's minute.

| Fault | Target, s | Measured †, s | Slowest transfer, s |
|---|---|---|---|
| The proposer is killed | 3 | 1.34, 1.23, 1.24 | 2.1 |
| The proposer is paused | 3 | 1.24, 1.44, 1.10 | 2.5 |
| Every process is killed in turn: the worse of two minutes | 2 | 1.33, 1.98, 1.56 | 3.7 |
| 30% of the stake is lost silently | 3 | 0.91, 1.54, 1.59 | 1.9 |
| The same in a burst; the target is for the median | 4 | 2.78, **6.38**, 3.79 | 7.1 |

The next table is one run of `failures/series-degraded.yaml` on 32 Intel cores.

| Fault | Target, s | Measured, s | Slowest transfer, s |
|---|---|---|---|
| 30% of the stake flaps | 3 | 2.44 | 3.0 |
| 30% pauses | 3 | 1.99 | 2.4 |
| A third votes 0.5 s late | 3 | 1.75 | 2.1 |
| Half of the clocks are 0.5 s behind | 2 | 0.75 | 0.9 |
| Half are 0.9 s ahead | 5 | **7.19** | 7.9 |
| A third withholds its blocks | 4 | 2.50 | 3.1 |

A slot has four possible proposers. If a third of the stake withholds its blocks, all four are faulty in about one minute of nine, and transfers then wait 8 to 9 s. A proposer that sends segments but omits transfers keeps its slot. [The journal](failover.md#what-remains) has both.

## Beside CometBFT

[`bin/bench latency`](../bench/README.md#latency-beside-cometbft) on 32 AMD EPYC cores: 39 nodes, 40 ms on every link, 333 transfers/s for 24 s, both tuned for latency. Puddlewick has 4 s slots and an interval of 129 ms.

| | Target | Puddlewick † | CometBFT v0.40.1 |
|---|---|---|---|
| p99, s | half | 0.356, 0.353, 0.353 | 0.840, 0.836, 0.832 |
| CPU ms a second | no more | 231, 218, 218 | 488, 487, 489 |

## Joins and stalls

One run each, on a machine with 32 Intel cores. P1 to P5 held, and every transfer had its one result.

| Scenario | Target | Measured |
|---|---|---|
| `join.yaml`, 120 nodes: the slowest of three single nodes is ready | 3 s | 1.6 s |
| The slowest of 50 together | 12 s | 5.7 s |
| `default-settings/stall-one-hour.yaml` †: finality resumes after the partition | 16 slots | 0.6 slots |
| The hour's backlog is final | 200 s | 42 s |
| Memory in the stall over the healthy peak: heron, coot, teal | 1.25 | 1.25, **1.38, 1.46** |
| Peak anonymous memory | 160 MiB | 114 MiB |
| Three nodes join at the stall's end | 60 s | 31 s |
| 50 join in its middle | 60 s | **159 s** |
| `independent/full-network.yaml`, 600 nodes with 19 faults: finality resumes | 16 slots | 0.5 slots |
| Two nodes join during its stall | 60 s | 7.8 s |

The last two scenarios had their files on tmpfs. The hour's stall ran beside other tests, on 12 cores until slot 655 and then on 24.
