# Each speed change alone, and all of them against 0.4.0

Polls cut a killed proposer's p99 from 2.1 to 1.2 s, and segments until the slot's end cut a burst's from 2.0 to 1.5 s. The earlier flush showed no gain. The standard load misses its 0.65 s and a further segment its 20 ms. 40,000 transfers a second were sustained in one run of three, and in none with 0.4.0.

## Method

Each comparison had its own virtual machine with 32 AMD EPYC cores on a shared host. From the comparison with 0.4.0 on, the model was read too: Zen 3, without AVX-512. *Stolen* is the steal column of `/proc/stat` over a whole run. Old and new alternated three times without a warm-up, unless a section says otherwise. Every run is listed, in order, and **bold** marks a missed target.

Scenarios had 120 nodes, 40 members, the [standard load](../docs/benchmarks.md), default settings and a `delay` of 40 ms from slot 1. In every one, all checks of promises and results passed, and every transfer settled. Programs were mixed by copying them into one directory with the newer `puddlewick`.

## The fault scenarios with polls

`8df907d5`, one run of each unchanged file in `scenarios/failures/`. Every slot finalized a segment, and nothing was banned.

| File, stolen | Fault | Target, s | p99, s | Slowest, s |
|---|---|---|---|---|
| `series-removed`, 0.1% | The proposer is killed | 3 | 0.79 | 1.27 |
| | The proposer is paused | 3 | 1.02 | 1.43 |
| | Every process is killed in turn, two minutes | 2 | 1.22, 0.92 | 3.03, 1.50 |
| | 30% is lost | 3 | 1.20 | 1.53 |
| | The same in a burst | 4 | 1.62 | 1.88 |
| `series-degraded`, 1.9% | 30% flaps | 3 | 1.20 | 1.54 |
| | 30% pauses | 3 | 1.97 | 2.28 |
| | A third votes 0.5 s late | 3 | 1.47 | 1.83 |
| | Half of the clocks are 0.5 s behind | 2 | 0.75 | 0.94 |
| | Half are 0.9 s ahead | 5 | 0.94 | 1.11 |
| | A third withholds its blocks | 4 | 1.75 | 2.17 |
| `slow-quorum`, 0.2% | Needed votes are 0.4 s late | 4 | **5.27** | 6.99 |
| | 0.9 s late | 6 | **10.19** | 10.42 |

`slow-quorum` had no view change. Its five slowest slots had no poll and two segments each, which took 3.8 to 5.1 s from signed to finalized. The second was signed at 3.1 or at 5.3 to 5.5 s. The file has changed since, and was not run again here or with 0.4.0.

## Segments until the slot's end

The signer of `485f8bc5` against that of `72fabb34`, on the clients of `821786b4`. 11 slots, with ten times the load in the last six.

| | Old | New |
|---|---|---|
| Stolen, % | 22.6, 1.5, 0.7 | 0.1, 0.5, 0.4 |
| p99 in slots 3 to 5, s | 1.64, 0.77, 0.77 | 0.76, 0.75, 0.75 |
| p99 in the burst, s | 6.09, 2.01, 2.03 | 1.54, 1.56, 1.49 |
| The slowest transfer, s | 7.48, 2.68, 2.54 | 2.48, 2.46, 1.91 |

In the quiet runs' bursts, a slot's last segment was signed at 4.9 to 5.5 s before, and at 5.3 to 5.8 s after.

## The earlier flush and near certificates

The clients of `485f8bc5` against those of `821786b4`, with the signer of `72fabb34`. The newer clients also relay polls, which that signer never sends, and echo uncertified segments. Six slots with `site_round_trip_ms: 80` and no other delay, measured from slot 3.

| | Old | New |
|---|---|---|
| Stolen, % | 14.4, 0.2, 0.4 | 0.2, 0.3, 0.5 |
| Signed to finalized, mean, ms | 314, 185, 196 | 191, 194, 199 |
| p99, s | 0.84, 0.60, 0.62 | 0.63, 0.61, 0.64 |

There is no gain. **This set-up cannot show one for near certificates:** clients choose near links by the kernel's round trip, which here is that to a relay on loopback.

## Polls

The signer of `72fabb34` against that of `7e4d8165`, on the latter's clients. The proposers of slots 3 to 6 are killed 1.0, 1.95, 3.03 and 4.0 s into their slots, and 30% of the nodes pause 3 s into slot 8.

| | Old | New |
|---|---|---|
| Stolen, % | 0.5, 0.8, 2.7 | 0.8, 16.1, 0.1 |
| p99 in slots 3 to 7, s | 2.33, 1.71, 2.11 | 1.17, 1.20, 1.16 |
| The gap in finality at each of the 12 kills, s | 1.36 to 2.11 | 0.88 to 0.97 |
| p99 in slots 8 to 14, s | 2.36, 1.10, 2.02 | 1.28, 3.59, 1.32 |

The last row's ranges overlap. The runs differ in how many proposers were among the lost nodes, and one had a contended host.

## Against 0.4.0

| Standard load, slots 6 to 16 | Target | 0.4.0 (`fc491c25`) | `ef39522e` | `916e5ce3` |
|---|---|---|---|---|
| Stolen, % | | 0.1, 1.6, 0.2 | 1.2, 1.1, 0.6 | 16.6, 8.9, 1.7 |
| p99, s | 0.65 | 0.74, 0.76, 0.73 | **0.81, 0.81, 0.80** | **1.17, 0.78, 0.74** |
| CPU ms a slot, coot | | 518, 535, 512 | 759, 775, 768 | 563, 527, 474 |
| heron | | 522, 539, 511 | 480, 494, 487 | 568, 526, 470 |
| teal | | 504, 525, 498 | 811, 826, 818 | 568, 533, 481 |
| A further segment, ms | 20 | 27, 28, 27 | **47, 48, 47** | **32, 28, 25** |
| Idle, the highest client's CPU ms a slot | no worse | 52.3, 53.3, 51.0 | 52.7, 54.0, 53.7 | not measured |

The first two columns alternated. **`916e5ce3` ran on another machine, not alternately with them.** A further segment is the highest client's time less 112 ms, over the further segments. The 112 ms are 0.3.0's published figure, which was not measured again. The idle window is slots 18 to 22, after the load has ended.

**`ef39522e` had AVX2 kernels in Go that were slow on this CPU.** `99af043e` removed them. One run each, on one core:

| | `8df907d5` | `5a6cafac`, with those kernels | The same with `GODEBUG=cpu.avx2=off` |
|---|---|---|---|
| coot, `BenchmarkSegment/items=125`, ms | 1.48 | 17.2 | 2.56 |
| teal, `BenchmarkVerifyEach/count=2000/invalid=0`, µs a signature | 12.2 | 95.3 | 14.4 |

| `bin/bench --suites capacity --clients mixed --rate 40000` | 0.4.0 | `916e5ce3` |
|---|---|---|
| Stolen CPU seconds in about 100 s | 4.0, 0.7, 1.6 | 19.5, 0.8, 1.3 |
| Sustained, which is the target | **no, no, no** | **no**, yes, **no** |
| Finalized a second | 31,793, 33,209, 31,132 | 32,600, 39,139, 34,895 |
| p99, s | 25.9, 37.4, 20.9 | 19.6, 6.4, 7.9 |
| CPU ms for 2,000 transfers | 59.2, 53.0, 59.8 | 54.5, 43.7, 51.9 |

The busiest node's core was 94 to 99% busy in all six runs, and no answer was wrong or missing.

| Half of the clocks 0.9 s ahead, slots 3 to 9 | Target | 0.4.0 | `5a6cafac`, with the slow kernels |
|---|---|---|---|
| Stolen, % | | 26.0, 19.1, 5.0 | 22.7, 4.5, 13.5 |
| p99, s | 3 | **4.08**, 1.32, 0.84 | **5.87**, 1.06, 1.66 |

That comparison decides nothing. The p99 follows the stolen time, and 0.4.0's published 7.2 s did not recur in seven slots. The only quiet run is the 0.94 s of `series-degraded` above.
