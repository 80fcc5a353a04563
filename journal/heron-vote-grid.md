# heron: the vote grid against the released vote path

**Question.** The released path gossips votes and aggregates in subnets. The grid ([spec/grid.md](../spec/grid.md)) sends each member's sum over direct links, in two rounds a slot. What does each cost, and how soon does it give a certificate when nodes fail?

**Result.** The grid runs two rounds for no more CPU time than the released path spent on one, except while it finds forgers. Its clear gain is time: with a third of the members silent or dishonest it finishes both rounds in 0.15 s, where the released path took over 2 s for one.

## Method

60 heron nodes with their signers, in 12 members of 5, on loopback, with empty blocks and 6 s slots. The released build is commit a84a956 with `slots_per_checkpoint: 1`, so that every certificate finalizes an earlier block and shows as an event.

- **Time** runs from the start of a slot to a correct node's `finalized_block` event. It covers the proposal and **one** round for the released path, and the proposal and **two** rounds for the grid, after which that slot's own block is final.
- **CPU** is the whole process's, for correct nodes. Blocks are empty, but it includes routes, statuses and the test build's polling of its fault file, so it is an upper bound on the cost of votes.

These are single runs of 4 to 6 slots for each case (2 and 3 for forging), **from a busy shared machine** with 32 cores. Its load average is in the table, and it differed more between runs than most CPU figures do. Differences below about 20% mean nothing.

## Figures

| Case | Path | Node, ms a slot | Signer | Time p50, p90, max (s) | Messages received a slot | Load average |
|---|---|---|---|---|---|---|
| Healthy | Released | 59 | 23 | 0.29, 0.35, 0.40 | 104 | 40 |
| | Grid† | 53 | 25 | 0.09, 0.10, 0.10 | 56 | 53 |
| Signers paused for a random 0 to 3 s | Released | 80 | 15 | 2.90, 3.20, 3.26 | 114 | 62 |
| | Grid | 55 | 19 | 2.30, 2.51, 2.52 | 63 | 554 |
| 30% dead (SIGSTOP) | Released | 70 | 26 | 0.40, 0.63, 0.69 | 42 | 235 |
| | Grid | 52 | 22 | 0.10, 0.17, 0.17 | 42 | 109 |
| A third withholding (`aggregator: silent`) | Released | 56 | 21 | 0.32, 2.17, 2.23 | 102 | 62 |
| | Grid | 54 | 25 | 0.11, 0.11, 0.12 | 43 | 349 |
| A third `dishonest` | Released | 59 | 19 | 1.69, 2.25, 2.63 | 115 | 246 |
| | Grid | 51 | 22 | 0.13, 0.14, 0.15 | 72 | 237 |
| A third `forging`, first 2 slots | Grid | 80 | 24 | 0.27, 0.28, 0.29 | 52 | 68 |
| The same, later | Grid | 54 | 23 | 0.15, 0.16, 0.16 | 48 | 66 |
| Starved: all 120 processes on one core | Released | 69 | 13 | 4.32, 4.83, 5.40 | 138 | 414 |
| | Grid | 40 | 13 | 2.06, 2.54, 2.64 | 70 | 198 |

† A later run of a later build. In the first, a load average of 769 made the times useless (2.2 s and 7.8 s), with 51 ms of CPU time and 72 messages.

Messages are copies of votes and aggregates for the released path, and all link frames for the grid. The released build has no forging fault, so that case has no comparison.

## What they show

- **Starved, the grid receives half as many messages.** The released path went from 104 in health to 138, and the grid from 56 to 70; no case gave the grid more than 72. The prototypes of [overload-version-1.md](overload-version-1.md) showed the released path's growth at 180 nodes: 20 to 26 accepted aggregates became 25 to 34, plus 30 to 43 ignored ones, and none of five runs recovered.
- **A grid node makes 4 to 5 pairing checks a slot** in every case but one. In the first two slots of forging it made 13 a slot, and the correct nodes banned 201 links. Then it was back at 4.2.
- **A round takes 20 to 50 ms** from a node's first own vote with dead, silent or dishonest members, about 100 ms while forgers are found, and 0.75 and 0.36 s when starved.

## Not measured

Network delay and loss, full blocks, more than 60 nodes, and mixed clients. Both paths receive more messages with more nodes, so the ratio here does not predict the one at 600.
