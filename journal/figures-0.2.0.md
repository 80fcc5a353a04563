# Figures of releases 0.2.0 and 0.3.0

These are from before segments; [docs/benchmarks.md](../docs/benchmarks.md) has the current ones and defines the standard load. Unless a section names 0.3.0, they are for version 0.2.0, at commits from `5fbd764` to `da97d90`. Those marked † are for `1a8198c` or `d70a730`, whose nodes took about a fifth more CPU time. All machines were shared AMD EPYC virtual machines. Triples are heron / coot / teal, and a cell with one figure is one run.

## 600 nodes in three sites

`separate-machines/*.yaml` with default settings: 40 hosts of 4 cores, 80 ms round trips, 0.1% loss and 1 Gbit/s from a host to each other site. The hosts' tunnels carry packets of up to 60,000 bytes, which shortens TCP's slow start. A *lost* site has 30% of the stake and silently drops all packets. Prysm's p99, measured separately with the same slot and epoch length, is 571 s.

| p99 to finality | Target, s | Measured, s | File |
|---|---|---|---|
| Standard load, five epochs | 7.5 | **6.73** † (p50 3.77, maximum 7.03) | `latency` |
| A file of 36,000 rows | 9 | 7.12 | `bursts` |
| Ten times the load for 30 s | 9 | 6.85 | `bursts` |
| A site is lost: from the second minute | 9 | 6.76 † | `lost-site` |
| The same: the first minute | | 18.3 † | `lost-site` |
| A site is lost during the burst, median of three | 20 | **20.9, missed** † (25.0, 20.9, 13.6; a fourth loss gave 13.1) | `lost-site-in-burst` |

The schedule skips a lost site after four certificates. Until then each of its proposers costs a slot, so the tail follows the longest run of them.

99% of the nodes should have a certificate within 350 ms of the votes being cast. From when a quorum has voted, 99.9% † do, and 100.0% † in a run that loses a site. From the first vote of the node's own member, which includes [the block's spread](block-spread.md), **93% † and 91% † do,** so `latency.yaml` and `lost-site.yaml` fail that one expectation. With a site lost, a node handles 0.8 to 0.9 times † its usual 130 grid frames a block, and 1.14 times when the site returns.

## 600 nodes on one machine

32 cores and 128 GiB. Each scenario passes. CPU time and anonymous memory are those of a node with its signer; memory is the highest peak. Low-priority jobs, such as compilation, ran beside parts of `independent/full-network` and `default-settings/full-network-bursts`.

| Scenario | Result | CPU ms a slot | MiB |
|---|---|---|---|
| `standard-load-per-slot` | Ten epochs: p99 **7.42 s** (target 9), maximum 9.5 | 71 / 73 / 69 | 79 / 68 / 76 |
| `standard-load` † | Ten epochs: p99 8.62 s, maximum 14.9 | 85 / 84 / 81 | 82 / 68 / 78 |
| `full-network-bursts` | With blocks of 10,000, which the 10x phase exceeds, and 30% of the nodes killed at the peak: p50 6.1 s, p99 81 s | 120 / 120 / 114 | 81 / 70 / 101 |
| `independent/full-network` † | 19 faults. Finality resumed 1.2 slots after a partition; a node joined the stall in 41 s | 125 / 127 / 122 | 82 / 72 / 85 |
| `default-settings/full-network-bursts` † | A file of 30,000 rows was final in 9.9 s. In the 4x and 10x phases, with 30% of the nodes killed at the peak, p50 was 6.7 s and p99 44.7 s | 195 / 189 / 187 | 101 / 95 / 111 |
| `full-network-failures` † | With all coot nodes diverged, every slot had a block. 50 nodes joined in 4.2 to 10.3 s. After a stall of 100 slots, finality resumed in 3.4 slots and the backlog was final in 41 s; memory stayed within 1.003 times the earlier peak (live heap 43 / 39 / 37 MiB, earlier 40 / 34 / 51) | 121 / 127 / 117 | 80 / 71 / 84 |

Release 0.1.0 and these programs alternated three times on another such machine, over slots 8 to 26 with a checkpoint in each slot. CPU time was **0.52 / 0.51 / 0.50 of the release's, against a target of 0.5** (medians 92 / 89 / 89 and 176 / 176 / 178 ms), and 0.58 / 0.57 / 0.55 of its best run. p99 was 7.7 s against 14.8 to 15.2; with the first seven slots, two of our runs had 13 to 14 s. The import and the pairings are over half of [what remains](heron-cpu.md).

`cpu-spike.yaml` † and its variant without transfers run 120 nodes with 2-second slots on 8 cores, which a background load brings to 80% use. Finality was current within eight slots of a four-slot spike in 10 of 10 runs of each. One run with transfers failed its precondition, with 74.7% use against a minimum of 75%.

## Four nodes with one core each

`bin/bench --suites capacity --clients NAME --rate RATE --slots 160 --slots-per-epoch 8 --retain-epochs 2` on 8-core machines, where the signers and 40 outboxes share the other four cores. [bench/README.md](../bench/README.md) defines *sustained*. The targets are 50,000/s for each client and 40,000/s mixed.

| Clients | Sustained for 160 slots, a second | p99 to finality, s | Busiest core | Anonymous MiB |
|---|---|---|---|---|
| mixed | 40,000 | 7.3 | 55% | 457 |
| heron | 50,000 | 7.5 | 56% | 446 |
| coot | 50,000 | 8.3 | 51% | 403 |
| teal | 50,000 | 9.8 | 56% | 562 |

A run needs about 19 GB of disk. A second run of teal had 18 GB, and its nodes exited at the end because the disk was full.

## One bank

Three nodes of one member and the bank's program on an 8-core machine.

| | Target | Measured |
|---|---|---|
| 3,333 concurrent `Pay` calls a second, p99 ([method](../docs/bank/load.md)) | the steady p99 | 6.14, 6.13, 6.14 s † |
| The same, from the node's finality to the proved result, p99 | 50 ms | 38, 38, 45 ms |
| Added by the gateway at that rate, p99 (`go test ./tests/gateway -bench AddedLatency -devnet DIR -http2`) | 20 ms | **55, 33, 67 ms** † |
| `transfer send --wait acknowledged` after those loads, 12 calls | 50 ms | **55 to 73 ms;** the first, with a new outbox, about 3 s |
| `transfer import` of 300,000 CSV rows | 50 s, 250 MiB | 41.9, 39.6, 45.8 s; 225, 224, 229 MiB † |
| The same as pacs.008, with a pacs.002 report | 50 s, 250 MiB | **51.0,** 49.1, 47.5 s; 220 to 223 MiB |
| `audit` of 527,642 transfers | ten times as fast as 0.1.0 | 1.85 s: **six times** |

One block releases 20,000 results at once. A new `send` process reads the genesis and opens the outbox, which both grow with the accounts. An audit's time is that of its cryptographic libraries.

With a quarter or half of 12 signers killed, every node's `participation` listed them within 1.1 to 2.0 slots † (16 runs; the target is 4).

## Joins and disk †

Seconds from process start to ready, beside three nodes at the standard load; two or three runs each ([method](growth.md#joins-under-load-in-version-2)). The slow link has 100 Mbit/s and 80 ms round trips. Replaying an epoch, with its signatures, takes about 1 s of CPU time.

| Accounts | Link | heron | coot | teal | Limit by bandwidth |
|---|---|---|---|---|---|
| 100,000 | Slow | 1.9 to 5.3 | 1.9 to 3.8 | 2.2 to 3.6 | 0.5 to 1.3 |
| 10 million | Local | 9.2 to 15.0 | 7.8 to 9.1 | 9.0 to 10.6 | |
| 10 million | Slow | 63 to 65 | 62 | 64 | 52 to 53 |

A transfer takes 145 / 143 / 144 bytes of disk (`bin/bench --suites history --history 5000000`).

## Cost of the fixes in 0.3.0

Release 0.2.0 (`e735fb4`) and `b4281fdc` alternated three times on an idle machine with 32 cores, in `standard-load-per-slot.yaml` (600 nodes) with `slots: 32`.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| p99 to finality, s | 7.87, 7.86, 12.95 | 7.87, 8.01, 7.82 |
| CPU ms a slot, median | 95 / 91 / 92 | 96 / 93 / 97 |

The load generator turns off the outbox's check before each submission, which delays acknowledgements by up to a slot ([bug 105](bug-105-two-sending-accounts.md)). Most other costs are waits and refusals during faults; [the changelog](../CHANGELOG.md) lists them.

## Long stalls in 0.3.0

One run each at `b4281fdc`. P1 to P5 held in both. The target for memory is 1.25 times the healthy peak; on saturated cores, `476d2bf3` reached **2.55** in the second ([bug 404](bug-404-memory-in-a-long-stall.md)).

| Scenario | Cores | Memory | Slots until finality resumed | Failed |
|---|---|---|---|---|
| `stall-one-hour` | 7 | 1.11 / 1.12 / 1.12 | 4.5 | **Joins took up to 97 s** (target 60), with 23 repeated syncs (target 0) |
| `stall-flat-memory` | 8 | 1.09 / 1.17 / 1.10 | 3.7 | **3.6 of 12.4 million transfers had no result** when the run ended ([bug 861](bug-861-backlog-unread-at-deadline.md)) |
