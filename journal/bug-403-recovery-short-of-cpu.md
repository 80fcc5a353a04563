# Bug 403: a network that is short of CPU time recovers slowly (open)

**Found by** the runs in [overload-version-1.md](overload-version-1.md), and an independent test of syncing (model-labelled).

**How it shows.** Finality resumes later than 16 slots after a partition. Beside other load, `stall-short.yaml` on ten coot nodes took up to 19.7 slots. When 20 nodes joined 40 on saturated cores, seven nodes were still syncing 135 slots later; with spare cores that scenario passed. In the hour's stall with default settings, on about half of 14 shared cores, 50 joiners needed up to 130 s against 60, and 15 of them, all teal, returned to syncing while they finalized the stall. No run gave a wrong answer.

**Cause.** What remains is the time to import the other branch and to finalize a long stall, which is speed. It was not tuned.

**Test.** `make test-known-bugs BUG=403` runs `scenarios/known-bugs/cpu-shortage.yaml` on one core, and expects it to miss `resume_slots`. It shows the bug: 29 slots before [the forwarding limit](overload.md#congestion-collapse) and 24 with it, one run each on a core that lost a quarter of its time to the host. During the spike each node has about a thirtieth of that core, and no build ends within its slot.

A copy of the hour's stall with 15 nodes, 9 joiners, 1 s slots and 190 stalled slots met its limits on joins (12 s), repeated syncs and resuming, on eight cores. Its backlog took 71 s, in that collapse.

The hour's stall itself, at `134991f6` with its files on tmpfs, resumed 0.6 slots after the partition, and its backlog was final in 42 s. No joiner returned to syncing. The 48 nodes of the minority synced for about 25 slots, on 24 cores. Three joiners at the stall's end took 23 to 31 s. The 50 in its middle took 102 to 159 s against 60, on 12 cores that also ran the network. Each imports 300 unfinalized blocks and verifies their 600,000 transfers.

At full size on 12 cores, which were 94% busy, `stall-short.yaml` left 77,798 of 599,586 results missing at its deadline, and `independent/parts-crashes.yaml` had a block share of 0.38 against 0.9.

## coot

Not fixed. With six coot nodes on one core of a busy machine, the script still fails: 20 slots at 1,500 transfers a second and 42 at 4,000, against 16. In both runs the minority node whose log was read returned to syncing within about 3 slots of the partition's end. It spent the rest importing the majority's blocks, with steady progress.

Two changes were written and dropped, because they are for speed and neither run showed a need: filling a block with a selection of transfers that had timed out for an earlier one (no selection timed out), and not reloading the queues after a reorg of empty blocks.

## heron

heron had two causes of repeated work. Four imports on the head's branch, or another fetch, evicted a fetched branch's state, so its next block replayed the branch. Each reorg also reloaded every sender with held transfers. `TestGrowthOfTheHeadDoesNotEvictTheStateOfAFetchedBranch`, `TestOtherFetchesDoNotEvictTheStateOfAnOlderFetchedBranch` and `TestReorgVisitsOnlyTheSendersThatItAffects` fail without the fixes. Cost: that state can stay for 32 imports. The script, with six heron nodes on one shared core, resumed in 7 slots at 1,500 transfers/s and in 15 at 3,000 (one run each, none without the fixes). It is not closed: `stall-one-hour.yaml` with 10 heron nodes and 1 s slots, on an overloaded machine, resumed in 34 slots against a limit of 16. One minority node's log shows steady progress through the other branch's 600 slots for 30 s.

## teal

No fix. With six teal nodes on one core of a busy machine and 4,000 transfers/s, the script measured 32 slots until finality resumed, against 16. A scenario with the same partition and 7,000 transfers/s, about twice what that core finalized, passed the checker with P1 and P4 exercised, and all 840,517 transfers settled. No wrong answer was found.
