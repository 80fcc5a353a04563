# Bug 339: in a partition the dashboard shows an old balance and a false fork, and stays green

Found by an independent test of the dashboard in a browser (model-labelled).

**Cause.** Nodes were compared by their heads alone. A cut-off node keeps building blocks, so it looked ready, was asked first, and could have the best head. A node without peers counted as joining.

**Fix.** The best head must extend the latest finalized block. A node on another branch is behind. One that lacks peers, or reaches at most a third of the stake, is isolated. Both turn the banner amber. If every ready node is isolated, the banner says so and names no member, and results carry a warning. A balance is the latest of the searched nodes', because a partition can start between polls. The latency figure is empty without a ready node, and a recreated devnet is named as such.

Both versions polled one devnet of 12 nodes and 4 members:

| Fault | Before | After |
|---|---|---|
| Member 0 cut off: old balances | 28 of 30 | 0 of 30 |
| The same: ready nodes | 12 | 9, and 3 isolated |
| The same, polling only its nodes | A stall, blamed on the other three members | "Nodes are isolated" |
| A fork block after the partition | "No such block" | Its slot, parent and transfer count |
| Node 4 without peers | Green | Amber |

**Tests.** In `internal/dashboard/faults_test.go`, each seen to fail on the old code: `TestSearchAsksANodeWithTheLatestFinalizedStateFirst`, `TestBalanceIsTheLatestOfTheSearchedNodes`, `TestTimelineDoesNotDrawAFinalizedBlockAsAFork`, `TestNodeOnAnAbandonedBranchIsNotReady`, `TestIsolatedNodesDoNotReportAStallOfTheNetwork`, `TestVerdictWarnsOfANodeWithoutPeers`, `TestSearchFindsAForkBlockThatNoNodeServes` and `TestLatencyIsMissingWithoutAReadyNode`. The false fork was not reproduced on the devnet. The recreated devnet was checked only on a real one.

**Cost.** An account search makes up to five requests instead of one. A syncing node gets one more in a poll. A starting node turns the banner amber until it has peers. Isolated nodes cannot tell a partition from an outage of the others, so the banner gives both.
