# Counting signers' clocks

**Problem.** A vote for a future slot silences its signer until that slot, and over a third of the stake so silenced stops finality. Four bugs had one cause: a signer judged its clock by *nodes* and by *blocks*, and neither says what the other key groups' clocks show.

| Bug | Misleading evidence |
|---|---|
| [528](bug-528-lone-site-with-wrong-clock.md) | One site has nodes of every member, so it looked like all of the stake |
| [536](bug-536-clock-stake-below-quorum.md), [679](bug-679-slow-clocks-made-stalls-last.md) | Spare nodes with wrong clocks counted against a quorum that did not use them |
| [549](bug-549-drifting-site.md) | A drifting site's own blocks confirmed each step |

## Options

| Option | Why not |
|---|---|
| Let the record go back after a correction | The future vote has an old source. With a faulty third it can still form a certificate that conflicts with what was finalized since, which breaks P1 |
| Judge by the share of filled slots, which needs no new frame | Half of the stake fills 20 of 32 slots in 11% of windows (binomial, not measured), and one vote does the harm. It also takes 32 slots, against a target of 5 |
| Leave detached groups out of the clock stake | Only fixes 528 |
| Vote in a stall only while a quorum is present | The votes of a minority are how operators see who is missing (GRID-ABSENT-1) |
| **Relay each signer's clock in a stall** | Chosen |

## The design

Signers tell their nodes their slot. In a stall, nodes relay that in two hops and report two stakes (GRID-CLOCK-1, SERVE-13). A healthy network sends nothing between nodes.

- More than half of the stake with this clock confirms it (SIGNER-CLOCK-2). The threshold could fall from three fifths, because no site has half of the signers.
- More than a third far behind stops votes and blocks (SIGNER-CLOCK-3). No quorum could form for that slot anyway, so this cannot make a stall last, as the attempt in bug 679 did. The state is kept until there is evidence against it, since one vote during a gap in the reports would do the harm.
- The relay takes up to two slots, which would have come on top of the fence's three. So the fence is computed when the round trips end, and only applied on confirmation.

## Results

12 nodes with 1 s slots, one run of each on a busy machine, with heron and coot:

| Scenario | Before | After |
|---|---|---|
| `finality/site-with-wrong-clock.yaml` | The head was at slot 3,632, and nothing was final 190 slots after the correction | Finality resumed in 1.9 slots |
| `finality/drifting-site.yaml`, 36 slots ahead | No slot from 12 to 28 after the correction was final in time | Final within 4 slots of the correction |

With all three clients, on cores of their own, both pass, and `finality/stale-nodes.yaml` resumes in 2.0 slots. On a machine with a load average near 300 it took 8.6, and `drifting-site.yaml` missed its share of timely slots. In both, signing resumed on time, and the vote rounds then took seconds.

## What remains

Clocks that drift while their site is also cut off look like right clocks in a partition, where blocks must continue (P5). Before version 3 nothing is relayed, because peers of earlier releases would be missing from the count.
