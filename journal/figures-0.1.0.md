# Figures of release 0.1.0

These measurements have not been repeated with version 2. Triples are heron / coot / teal, and each section names its commit.

## Stalls

| | `stall-one-hour.yaml` | `stall-flat-memory.yaml` |
|---|---|---|
| Network | 120 nodes and 53 joiners; 40% cut off for 600 slots of 6 s | 12 nodes; 6,000 slots of 0.5 s and 2,000 transfers |
| Transfers, each settled once | 1,398,348 | 12,401,106 |
| Peak memory over the healthy peak | 1.23 / 1.35 / 1.25 | 1.13 / 1.07 / 1.15 |
| CPU ms a slot, early and late in the stall | 109, 98 / 124, 111 / 106, 95 | 101, 113 / 99, 105 / 97, 102 |
| Slots until finality resumed | 1.6 | 4.6 |
| Seconds until the backlog was final | 787 | 7.3 |
| Bytes on disk for a transfer | 170 / 160 / 291 | 147 / 151 / 151 |
| Commit | `9c9068a` | `a99bcde` |

**`stall-one-hour.yaml` fails its memory limit with coot.** Memory is flat during the stall. The peaks (99 / 95 / 91 MiB) last a slot or two and come afterwards, while blocks of 10,000 transfers drain the backlog. That block limit also sets the 787 s. The slowest of the 50 joiners took 9.5 s. The run shared 32 cores with other networks.

![Memory of each client over a stall of 6,000 slots](stall-memory.svg)

## Endpoints

`bin/bench --suites endpoints`, commit `4127aaf`, 8-core Zen 5 virtual machines. Sequential calls to a one-core node, in ms, including the SDK's encoding and decoding: the median (range) of three runs' medians.

| | heron | coot | teal |
|---|---|---|---|
| Submit 1 / 100 | 1.3 (1.1-1.6) / 5.0 (4.3-6.5) | 1.0 (1.0-1.6) / 51 (51-51) | 1.3 (0.8-1.4) / 4.7 (4.4-5.0) |
| Submit 10,000 | 206 (179-250) | 216 (209-310) | 220 (177-223) |
| Status of 1 / 100 | 0.4 (0.3-0.6) / 3.0 (3.0-3.0) | 0.5 (0.4-0.7) / 2.6 (2.5-3.2) | 0.5 (0.3-0.6) / 6.1 (6.0-6.3) |
| Status of 10,000 | 205 (202-221) | 157 (148-163) | 187 (171-190) |
| Finalized account | 0.4 (0.2-0.4) | 0.4 (0.2-0.6) | 0.3 (0.2-0.4) |
| Feed page of 100 / 10,000 | 6.2 (5.8-7.8) / 207 (201-219) | 8.6 (7.6-10.6) / 245 (233-247) | 6.2 (6.1-6.5) / 207 (202-238) |
| Slot start to head event, 1 / 200 subscribers | 23 (21-23) / 27 (20-27) | 18 (17-19) / 25 (19-26) | 14 (13-24) / 24 (20-25) |

coot's submission of 100 uses 5 ms of CPU time; the rest matches the 50 ms for which it waits to batch signatures.

## Growth

`bin/bench --suites growth,groups --accounts 100000,1000000,10000000 --max-disk-mib 20000 --profile`, commit `4127aaf`, 8-core Zen 5 virtual machines, one run each. Four one-core nodes at 333/s; cells are heron / coot / teal. The slow link has 100 Mbit/s and 80 ms round trips, and its limit is the downloaded bytes at that rate.

| | CPU ms a slot | Anonymous MiB | Join on loopback, s | Join over the slow link, s | Its limit, s |
|---|---|---|---|---|---|
| 100,000 accounts, 20,000 validators, 4 groups | 384 / 398 / 392 | 55 / 49 / 51 | 0.5 / 0.3 / 0.3 | 1.7 / 1.8 / 1.6 | 0.5 / 0.6 / 0.6 |
| 1 million accounts | 468 / 511 / 392 | 148 / 114 / 216 | 2.9 / 2.8 / 2.1 | 7.2 / 7.4 / 7.1 | 5.1 / 5.2 / 5.2 |
| 10 million accounts | 872 / 882 / 732 | 1,216 / 914 / 2,079 | 28 / 28 / 25 | 65 / 70 / 65 | 51 |
| 200,000 validators | 437 / 387 / 291 | 68 / 61 / 96 | 0.4 / 0.6 / 0.6 | 1.8 / 3.0 / 2.8 | 0.5 / 1.7 / 1.7 |
| 600 groups | 412 / 373 / 315 | 52 / 50 / 53 | | | |
| 2,000 groups | 432 / 412 / 385 | 60 / 53 / 54 | | | |
| 20,000 groups | 895 / 843 / 856 | 70 / 64 / 63 | | | |

At 10 million accounts, writing the epoch's snapshot is 43 to 49% of the CPU time, with 8-slot epochs; production has a quarter as many. These joins import no transfer, so signature checks (about 1 ms for a finality proof) set no limit. On loopback they are CPU-bound, and meet the 3 s target up to a million accounts.

`bin/bench --suites history --history 100000,10000000,100000000 --max-disk-mib 22800`, on the same type of machine, one run each. One four-core node with 1-second slots at 2,000/s:

| Finalized transfers | CPU ms a slot | Anonymous MiB | Status of a random transfer, ms | Restart, s | Disk, GiB |
|---|---|---|---|---|---|
| 230,000 | 504 / 401 / 647 | 96 / 54 / 155 | 1.1 / 0.5 / 2.3 | 0.2 / 0.1 / 0.2 | 0.05 |
| 10 million | 498 / 396 / 470 | 94 / 55 / 155 | 1.2 / 0.8 / 2.6 | 0.3 / 0.1 / 0.1 | 1.3 to 1.4 |
| 100 million | 637 / 510 / 381 | 103 / 55 / 156 | 1.0 / 4.9 / 3.7 | 0.9 / 0.1 / 0.1 | 13.1 to 13.2 |

**Nodes.** At the standard load, a node and its signer took 217 to 315 ms a slot in a network of 4 (without the signer), 221 in one of 12, 125 to 145 in one of 120, and 131 to 140 in one of 600. Small networks cost more because each node serves more banks. **For 2,000 nodes we have only a model:** a node has the same number of peers, imports the same block and verifies 20 aggregates, but its subnet has 100 votes instead of 30. At the 0.5 ms that a vote costs above, or three times that with a mesh's copies, it would take 170 to 240 ms.
