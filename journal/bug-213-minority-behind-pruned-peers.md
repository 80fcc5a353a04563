# Bug 213: a minority behind pruning peers never caught up

Found by an independent test of joining and syncing (model-labelled).

**How it showed.** Finality stops for good when a minority is behind pruning peers.

The locator skipped the common blocks that peers still had, and checkpoint sync refused an anchor that was in the tree. SYNC-FETCH-2 and SYNC-JUMP-2 now list both. The conformance case `sync/pruned_peer` failed on all three clients before.

## heron

heron's locator skipped the common blocks that its peers still had, and checkpoint sync refused an anchor that was in the tree. The locator now lists the first block from the peer's `earliest_slot` on, and an anchor that is in the tree. `TestMinorityBranchRejoinsThroughAPruningPeer` failed without both, and passes with the anchor alone too. The script and its control pass. The cost is two roots in a locator.

## coot

coot's locator now also has the oldest block of its chain at or above the peer's `earliest_slot`, and a verified anchor block that is already in its tree. `TestLocatorHasTheOldestBlockOfAPruningPeer` failed before; the anchor entry has no test of its own. The script's first pass proved nothing, because after the first fix of bug 204 the coot peers had not pruned. With that corrected all peers had `earliest_slot` 32, and finality was back within 10 slots. The control passes.

## teal

teal's locator skipped the common blocks that a pruned peer still had, and it refused an anchor in its tree. The locator now lists that anchor and the oldest block that the peer can have. Test: `TestLocatorListsTheOldestBlockOfAPrunedPeerAndTheAnchor`, seen failing with the fix taken out. The script passes; its control was not run.
