# Three vote paths on an idle machine

**Question.** [overload-version-1.md](overload-version-1.md) recommended a small change to release 0.1.0's aggregation timers, "b+g+h". We replaced that path with the [grid](../spec/grid.md) instead, and [compared](heron-vote-grid.md) it only with the unchanged release, on a busy machine. Would the small change have sufficed?

**Result.** For overload, largely yes: b+g+h stops the growth of aggregates, and in one run recovered from a spike from which 0.1.0 did not. For time, no: it still takes 2.3 s when the first aggregators are faulty. The grid finishes two rounds within 0.24 s in every case but starvation, and in health takes about 30% less CPU time than b+g+h and half the messages.

## Method

60 heron nodes with their signers, in 12 members of 5, on loopback, with empty blocks and 6 s slots, on an otherwise idle 8-core virtual machine. All are fault-injection builds.

- **Grid** is commit 520e210.
- **0.1.0** is a84a956 with `slots_per_checkpoint: 1`, which gives two subnets at this size.
- **b+g+h** is that commit with three uncommitted changes: turns have no cap (b), each counted vote restarts the timer (g), and the turn also counts the previous slot's voters (h).

Each path ran three times, alternately, with the same three seeds. One network went through the cases in the table's order, for 3, 6, 6, 4 and 6 slots. The faulty third is four whole members.

*Time* runs from the start of a slot with a block to a correct node's `finalized_block` event. It covers the proposal and two rounds for the grid, which finalizes that block, and one round for the others, which finalize its parent. *CPU* is a correct node's whole process. *Messages* are received copies of votes and aggregates, or link frames. *Aggregates* are the distinct ones that a node accepted or ignored.

## Figures

Lists have one value for each run; ranges are over the runs. Counts are for a node and slot.

| Case | Path | Time p50 (s) | Time max (s) | CPU, ms a slot | Messages | Aggregates |
|---|---|---|---|---|---|---|
| Healthy | 0.1.0 | 0.34, 0.48, 0.35 | 0.44, 0.63, 0.55 | 38, 68, 49 | 106 | 2 |
| | b+g+h | 0.32, 0.34, 0.34 | 0.41, 0.41, 0.43 | 41, 46, 40 | 107 to 109 | 2 |
| | Grid | 0.15, 0.15, 0.15 | 0.16, 0.16, 0.17 | 29, 29, 29 | 48 to 53 | |
| A third withholding (`silent`) | 0.1.0 | 0.36, 0.39, 0.37 | 2.24, 2.26, 2.26 | 37, 53, 42 | 107 to 110 | 2 |
| | b+g+h | 0.35, 0.41, 0.37 | 2.40, 2.42, 2.39 | 40, 46, 41 | 108 to 110 | 2 |
| | Grid | 0.16, 0.15, 0.18 | 0.21, 0.20, 0.21 | 32, 32, 35 | 37 to 40 | |
| A third `dishonest` | 0.1.0 | 0.37, 0.39, 0.37 | 2.29, 2.40, 2.36 | 44, 60, 48 | 125 to 126 | 14 to 15 |
| | b+g+h | 0.33, 0.37, 0.36 | 2.37, 2.50, 2.43 | 41, 49, 47 | 124 to 127 | 14 |
| | Grid | 0.17, 0.19, 0.18 | 0.19, 0.21, 0.24 | 32, 36, 36 | 62 to 64 | |
| Starved: all 120 processes on one core | 0.1.0 | 2.07, 2.74, 3.17 | 2.39, 3.61, 4.18 | 41, 59, 62 | 130 to 142 | 4 to 8 |
| | b+g+h | 2.11, 2.82, 2.37 | 2.72, 2.94, 3.27 | 40, 50, 46 | 124 to 125 | 2 |
| | Grid | 1.31, 1.40, 1.19 | 1.89, 1.65, 1.85 | 27, 28, 26 | 63 to 64 | |
| 30% dead (SIGSTOP) † | 0.1.0 | 0.42, 0.38, 0.38 | 1.26, 1.26, 1.24 | 30, 36, 34 | 25 to 43 | 1 to 2 |
| | b+g+h | 0.33, 0.37, 0.50 | 1.88, 1.94, 1.50 | 38, 35, 35 | 27 to 44 | 1 to 2 |
| | Grid | 0.12, 0.12, 0.12 | 0.14, 0.13, 0.15 | 30, 31, 30 | 25 to 34 | |

† Dead proposers left 3 to 5 blocks in the 6 slots, so CPU time and counts are not comparable between these runs.

A healthy signer took 15 ms a slot with the grid, 14 to 17 with b+g+h, and 12 to 26 with 0.1.0. The machine's speed drifted: in health, 0.1.0 and b+g+h do the same work, and took from 38 to 68 ms. So CPU time does not rank those two.

## A spike while starved

One run each. All processes stayed on one core for 10 slots, and shared it with 240 busy loops in the first 4. Counts are means of the 10 slots.

| Path | Median node's time in the 6 slots after the spike (s) | CPU, ms a slot | Messages | Aggregates | Reorgs |
|---|---|---|---|---|---|
| 0.1.0 | No finality by the end of the run | 67 | 198 | 53 | 0.38 |
| b+g+h | 16.9, 10.9, 8.3, 2.3, 2.2, 2.5 | 47 | 135 | 5.5 | 0.2 |
| Grid | 1.5, 1.5, 1.3, 1.5, 1.3, 1.3 | 25 | 69 | | 0 |

## What they show

- **Timers cause the tail.** With a faulty third, both subnet paths took 1.7 to 2.4 s in two slots of every six, and about their healthy time in the other four.
- **b+g+h has a price.** Its worst case is about 0.1 s above 0.1.0's with faulty aggregators, and 0.3 to 0.7 s above it for the first block after nodes die.
- **The busy machine hid the grid's CPU gain.** There it was 10% in health, within the noise. Here the grid's worst healthy run is 23% below the best of the other six.

## Not measured

Votes that faulty signers release one at a time, which is the worst case of g; forging; network delay; full blocks; more than 60 nodes; mixed clients. The grid's build also has every other change since 0.1.0, so its CPU time is not the gain of the grid alone.
