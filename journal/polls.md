# Polls, and segments until the slot's end

**The problem.** After a site's loss a quorum needs 95% of the survivors, so any split of the votes cost the rest of a slot ([1001](bug-1001-split-votes.md)). And a proposer stopped a whole round before the slot's end, so that gap was a burst's p99 ([where-the-time-goes.md](where-the-time-goes.md)).

## Options

An independent review of the design (model-labelled) simulated these, and prototyped the last. The cells have the median p99 in seconds when 30% of the stake is lost, and how many of 100 runs miss the target.

| And | Turns (0.4.0) | Late votes | Also an echo and a hold | Late votes and polls |
|---|---|---|---|---|
| A cut push | 2.7 (25) | 2.7 (25) | 1.9 (2) | 1.9 (2) |
| A slow proposer | 1.9 (8) | 2.0 (10) | 2.0 (10) | 1.6 (2) |
| A burst and a cut push | 4.6 (89) | 4.4 (73) | 3.7 (29) | 3.5 (13) |

We built polls with the echo ([spec/polls.md](../spec/polls.md)). [each-change-alone.md](each-change-alone.md) has each change's own gain, [view-change-model.md](view-change-model.md) the model check, and [polls-in-three-sites.md](polls-in-three-sites.md) the runs on 600 nodes.

## Where we departed from that design

These are argued, unless they have a number.

| The design | Built | Why |
|---|---|---|
| The backup fetches a named segment by its root, and pushes it | Every holder gossips an uncertified head | It needs no frame, and replaces the status rule that had failed |
| The builder adds the answers' stake | Nodes only add each group's stake to its answer | The selection is written once, in the signer, and not three times |
| A poll travels like a push | It goes on every link, and answers return along its path | After a loss 30% of the links are dead, and that path has just worked |
| The attempt comes from the clock | Rounds, each twice as long as the last | With fixed timeouts, a quorum that answers in over 0.9 s completes none. A faulty backup can block its slot either way |
| A promise lasts | It ends with the slot | With delays of most of a slot, no selection would ever release the vote |
| The wait is at most a third of a slot | At least C / 2, and an import still postpones it | Backups would displace working proposers in an overload, and add to it |
| A last request whatever the round | After the whole pacing delay | A paced proposer would halve its gaps toward the slot's end. A unit test showed the extra segment |
| Locks until the slot's end | Until 100 ms after it | After a loss the last certificate arrives at about that end. On 600 nodes 4 of 19 such segments missed their lock, by up to 1.2 s |

## What failed

- A review and the model found four bugs in the first version: [1680 to 1683](bugs.md). Three tests had also become vacuous, since nothing is signed without a poll's answers.
- We saw that a late segment in an idle network has nobody to finalize it, and judged that too rare. A tester showed it in 8 of 10 tries ([1721](bug-1721-late-segment-in-an-idle-network.md)).
- We suspected that a proposer on a slow host paces itself because of its own slowness. In the one run that logged it, the pacing delay was 0 for 99% of the segments, also at 7,000 transfers a second.

## What it costs

- A faulty backup can hold back the votes for a proposer that has been silent for 562 ms, until the slot ends. An idle proposer always has been.
- While the signers run different releases, no poll may get a quorum, and a late or failed proposer costs the rest of its slot. See also [1722](bug-1722-old-signers-and-large-view-changes.md).
- A last segment that is too late for a lock is finalized through the next slot's first. On one slow host, `finality/one-client-forges.yaml` with 30 nodes therefore finalized 92% of its slots in time, against the 95% that it expects. It passed on another host, as did the earlier programs on two.
- A late segment that the next builder lacks is orphaned, and its votes were wasted.
