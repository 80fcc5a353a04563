# Bug 207: a node was ready far behind

Found by an independent test of joining and syncing (model-labelled): on a congested link, a node became ready up to 27 slots behind, and once 45.

**Cause.** Without a recent certificate, a node takes the word of members with over a third of the stake that nothing later exists. Any node of a member spoke for all of its stake, even one that was itself cut off. Lagging nodes of several members therefore vouched for each other.

**What was tried before.** Each step helped, and none ended it.

| Change | Outcome |
|---|---|
| Date a status by its own clock, not by its arrival | Still 22 to 23 slots behind: the lagging nodes' statuses were the fresh ones, since their links carried no blocks |
| Let a late status of a ready peer dispute the head | At most 4 slots behind in 10 runs, but once 45. It fails when the connections to the other nodes have ended |
| Let any client's statuses end readiness | One client's bug then stopped every node ([bug 502](bug-502-one-client-blocks-readiness.md)) |

The rule was also prose, and the three clients ordered its tests differently.

**Options for the remaining case.**

| Option | Verdict |
|---|---|
| Answer head queries only with a recent head, and serve signers earlier | Rejected: the promise covers votes too, and a bank could submit nothing in an outage |
| Only peers that are ready, or were lately, vouch | A whole network that restarts has none. Ready nodes that are cut off together stay ready, and would vouch too |
| Count the stake of the signers that each peer hears | Exact, but a node hears 3 of 600 groups, so a restart would need 67 to 200 connections from every node |
| A peer vouches for its member only while a signer is attached whose lock and agreed head are within two slots of its own | Chosen (SYNC-BACKING-1) |

The signers are the one thing that tells a restarted network from nodes that are cut off. A peer counts as backed until it says otherwise, so that released nodes and signers need no special case.

**Fix.** Readiness is one pure function (spec/readiness.md), with reference code, 910 vectors and a kind in the differential fuzzer. It compares slots, not heights: multiplying the margin of three blocks by the segment limit would have made it 48 slots in a stall, which has one segment a slot.

**Test.** `TestLaggingNodesDoNotVouchForEachOther` in tests/readiness was an expected failure before.

**Cost.** While signers with two thirds of the stake are down, a restarted node stays syncing, and accepts no transfer. Nodes that kept running stay ready. `--assume-synced` overrides it.

**What remains.** A member whose signers are cut off from each other vouches with all of its stake on both sides. A node that is ready stays so when it is cut off with a minority.
