# Bug 209: a stale quarter of the stake made a node ready

Found by an independent test of joining and syncing (model-labelled).

**How it showed.** A stale quarter of the stake makes a node ready 38 slots behind a network that is finalizing.

A quarter need not overlap a quorum. SYNC-ROUND-2 now requires more than a third. The conformance case `sync/third_of_stake` failed on all three clients before.

The cost is that a restarted node that reaches at most a third stays syncing. `finality/stale-nodes.yaml` expected blocks from 30% of the stake, which is this bug, and failed. It now expects them from 40%, and in an added phase expects 30% to stay syncing. The conformance network's own member has exactly a third, so a returning node there gets a further peer without blocks. A second reader found that this peer could hide a node that does not redial, so it now waits until the node has reached a server.

The script failed once, beside many other test networks, and then passed six times in a row. In that run its nodes reported a head that they cannot have had, so another network had probably taken their ports while they were stopped. The logs were not kept.

Two objections by later readers (model-labelled) stand. That peer also returns a node that left the ready state without a restart, as its own member's third did before. And the upgrade test starts its first third with `--assume-synced`, to read their held transfers, which the runbook does not do.

## heron

heron followed the old rule of a quarter. It now needs more than a third. `TestQuarterOfTheStakeDoesNotEndSyncing` failed with the old threshold. In the script heron stays syncing and answers 503; the script and its control pass. A node that reaches at most a third of the stake stays syncing.

## coot

coot followed the old rule of a quarter, and now needs more than a third. The case `quarter` of `TestOnlyFreshEstablishedStakeVouches` failed before. The script and its control pass. Cost: a node that reaches a third or less stays syncing.

## teal

teal followed the rule of a quarter. It now needs more than a third. Test: `TestPassEndsSyncingOnlyUnderSyncRound2`, seen failing with the fix taken out. The scripts and their controls pass. Cost: a returning node that reaches less stays syncing.
