# Forwarding and block sizes that follow the chain's progress

**The problem** is [bug 1286](bug-1286-burst-on-limited-links.md). It continues [overload.md](overload.md#congestion-collapse), whose forwarding limit this replaces.

## Where the bytes went

The finder's script has four nodes and their signers on one link of 20 Mbit/s, 1 s slots, a block limit of 8,000, 700 transfers a second and one burst of 24,000. We counted the frames that the nodes received, from the start until 90 s after the burst, in one run of each kind:

| MB | Forwarding | Pushes | Confirmations and their parts | Backlog at the end |
|---|---|---|---|---|
| Before | 162 | 23 | 11 | 85,677 |
| After | 56 | 44 | 27 | 255 |

All transfers together are 13 MB, and each has three receivers, so forwarding needs 39 MB. A block crosses the link about nine times (computed). One of 8,000 transfers therefore takes over 3 s by itself: **forwarding was only half of the cause.** Late blocks then set off SEGMENT-PACE-2 and SIGNER-BLOCK-4, and each empty slot was filled with more forwarding.

## Options

The prototype was heron, under all three clients' names. Its script did not require a low latency before the burst, because up to eleven networks shared four cores of a busy machine. Each figure is one run's last backlog, in thousands; the script passes at 24 or less. Runs of one variant differ as much as neighbouring variants do, so only the large differences mean anything.

- **S**, socket: 16 KiB unsent, batches of 256, nothing written for a slot that has started.
- **R**, no repetition on a connection in the next slot.
- **L**, the limit in a backlog, where g is the count of held transfers that this clock slot has included and p that of the previous one.
- **B**, the build limit after a block of n transfers that was imported after t slots. Its floor is 1,024 unless stated. It doubles after an import within half a slot or, in the *smooth* form, grows by `1 / max(t, 1/2)`.

| S | R | L | B | Last backlog |
|---|---|---|---|---|
| | | | | 86 |
| yes | | | | 90 |
| | | 256 + p + g | | 43 |
| | | | n / 2, floor 500 | 37 |
| yes | | 256 + p + g | | 63 |
| yes | | The same, also for the builder's own queues | | 33 |
| | | 256 + p + g | n / t | 30, 28 |
| yes | | 256 + p + g | n / t, floor 500 | 13 |
| yes | | 256 + p + g | n / t | 40, 32 |
| yes | | max(256, p + g) | n / t | 19, 16 |
| yes | | 256 + 2 g | n / t | 26, 24 |
| yes | yes | | n / t | 26, 33 |
| | yes | 256 + p + g | n / t | 18, 32 |
| yes | yes | 256 + p + g | n / t | 0.3, 2 |

The later rows have the signer with polls. The machine's load average was 80 to 380, except in the last four rows.

| S | R | L | B | Last backlog |
|---|---|---|---|---|
| yes | yes | 256 + p + g | n / t | 25, 22, 31 |
| yes | yes | 256 + p + g | smooth | 19, 17; one network never finalized its first block |
| yes | yes | max(256, p + g) | smooth | 3, 1, 17 |
| yes | yes | max(256, p, 2 g) | n / t | 5, 3, 26 |
| **yes** | **yes** | **max(256, p, 2 g)** | **smooth** | 0.3, 18, 0.2 |
| | yes | The same | smooth | 7, 31, 0.5 |
| yes | yes | The same | smooth, t until the certificate | 24, 35, 47 |
| | yes | The same | The same | 37, 33, 30 |
| yes | | The same | The same | 39, 49, 42 |
| yes | yes | | The same | 31, 36, 31 |
| yes | yes | max(256, p, 2 g) | smooth, floor 2,048 | 24, 14, 25, 31 |
| | yes | The same | The same | 45, 23, 6, 26 |
| | | The same | The same | 46, 25, 28, 17 |
| **yes** | **yes** | **The same** | **smooth** | 0.3, 9, 6, 5, 10 |
| yes | yes | The same | smooth, floor 1,280 | 1, 7, 4, 1, 4 |
| yes | yes | The same, from a backlog of one slot | smooth | 3, 7, 11, 9, 0.4 |
| yes | yes | max(256, p, 2 g) | n / t, floor 1,280 | 0.7, 1, 3, 14, 0.5 |

**Why this one.** It passed eight times of eight. S has the weakest evidence: by itself it cut the forwarded bytes from 162 to 93 MB, and moved the last backlog by less than the noise. The other choices are argued:

- `2 g` doubles the limit with each segment, as before. `p + g` would make a streaming node's recovery linear.
- A backlog still takes three slots to declare, so that a burst or one failover meets no limit.
- `n / t` takes a tenth from a block that is a tenth late. Halving would cost a network at its CPU limit half of a slot's throughput, and growth only after early blocks would keep it there.
- R needs no new frame, since receivers of 0.4.0 already keep a batch through the slot after its own.

## Wrong guesses, and what failed

- We expected the connection's progress to be the fix. Alone it changed nothing.
- Builders and confirming nodes import a block sooner than the others, so their limits stay too high. The time until the certificate is the same everywhere, but it includes the votes' queueing, and held the limit at its floor. A block of at most 1,024 is also gossiped whole and passes through the signer, so the smallest blocks cost the most for each transfer.
- A first series of 14 runs was lost: they started together, and missed the script's condition on the steady latency.
- A small send buffer would also bound what is in flight, but 64 KiB allow only 6,400 transfers a second at 80 ms (computed, not run).

## The three clients, before and after

Four cores of a shared machine. "Before" is `e557393c`.

| Case | Before | After |
|---|---|---|
| The script: last backlog | 48,226 | 2,419, 9,866, 394 |
| The same, with two of the four nodes of 0.4.0 | | 51,160 |
| Default slots, 10 Mbit/s, 150/s and a burst of 72,000: the backlog every 50 s, in thousands | 80, 53, 34, 18, 6, 0 | 80, 37, 25, 20, 0, 0 |
| 12 nodes, 40 ms links, alternately: p99 in a tenfold burst, s | 1.12, 2.11, 2.33 | 0.66, 1.88, 1.75 |
| The same, with a quarter of the stake paused in a burst | 1.26, 3.19, 2.84 | 1.41, 1.30, 1.42 |
| That burst, with both versions and other work on those cores at once | 15.8, 10.5, 11.8 | 12.6, 24.5, 15.0 |
| That pause, likewise | 21.3, 11.1, 3.3 | 24.9, 8.1, 4.1 |
| Four nodes, their signers and a load of 15,000/s, alternately: p99, s | 1.15, 1.45 | 2.38, 1.35 |
| The same: mean CPU time of the three clients, ms a slot | 2,496, 2,779 | 2,514, 2,752 |

The starved runs are worse in four of six pairs. In the worst, a builder took only 93 transfers into an initial segment during a backlog; we did not find out why.

**Not run:** 600 nodes, and 40,000/s with a core for each node. At 600 nodes, R removes up to three of the five routes from each slot's repetition, and B acts only on blocks that are imported after their slot. Imports take most of those hosts' CPU time, and nothing here makes them cheaper, so expect no higher limit than 7,000/s from this change.

## Absent proposers

The rule above took every empty slot for congestion ([bug 1720](bug-1720-empty-slots-reset-forwarding.md)). That bug's script counts the slots with a block that leave over two slots of load unincluded, and passes at 3 or less. It either pauses all signers for 5 slots, or stops half of them for 30. The prototypes were heron again, and up to 14 networks shared eight cores of a busy machine. Each figure is one run.

| Which slots without a new head count | Pause | Half stopped | 1286's last backlog, in thousands |
|---|---|---|---|
| All, as before | 6 | 7 | 17, 17, 12, 0.5 |
| None | 2 | 2 | 37, 17, 18 |
| **Those that end with a build limit** | 1 | 0 | 0.3, 12, 18, 0.3, 14, 14, 8 |
| All, also earlier ones, while there is a build limit | 2 | 1 | 7, 21, 36, 5 |
| The three clients with the chosen rule (`e344aa7a`) | 1, 1 | 0, 1 | 0.3, 7, 0.5, 16, and one pass whose figure we did not read |
| 0.4.0 | 4, 1 | 0 | |

The chosen rule is the only one that passed both scripts in every run. The two others each failed 1286's once, which is weak evidence; the last also needs a second history. We did not try to apply step 7 only under a build limit, since holders would then send whole blocks in every backlog whose blocks are in time. The earlier tables were measured before this change.
