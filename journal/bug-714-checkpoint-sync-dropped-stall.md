# Bug 714: a checkpoint sync over the end of a stall dropped its results

**Found by** an independent test of the core (model-labelled).

**How it showed.** A pruning node that returned after a long stall answered 410 for results that had been final for seconds.

**Cause.** The fix of [bug 204](bug-204-stall-results-pruned.md) delayed pruning, but the backfill still ended at the R latest epochs.

**Fix.** The retention limit, which pruning and the backfill share, stays at the start of a recent stall (NODE-STORE-5). It follows from a finalized header's `justified_slot`, so all nodes compute the same one without stored state, and it never falls.

**Test.** The conformance case `join/backfill_of_stall`, and those below.

**Cost.** Such a node fetches the whole stall. Beside pruning 0.2.0 peers it reports a backfill until the limit has passed the stall.

**Limits.** Blocks that were certified but not finalized before the stall's first epoch are not covered. For them, and after the retention period, the answer is a true 410.

## coot

coot's limit was always the start of the retained epochs. It now follows NODE-STORE-5, and is part of the same immutable view as the earliest block, so `node/syncing` never mixes two moments. `TestCheckpointSyncOverTheEndOfAStallBackfillsTheStall` failed before the fix, and `join/backfill_of_stall` passes. Until the backfill has passed the deciding block, the earliest block takes its role, so the limit can fall in steps. Cost: a joiner downloads the whole stall.

## heron

heron's one retention limit now follows NODE-STORE-5 item 1, and `node/syncing` takes both slots from one view. `TestCheckpointSyncOverTheEndOfAStallBackfillsTheStall` failed before. On four processes with a stall of 100 slots and 8 retained epochs of 8 slots, the rejoined node served the stall's results; the earlier build never did. A first run with 4 retained epochs failed with the fix too: on an overloaded machine the backfill took about three blocks a slot, and the limit passed the stall before the backfill reached its start. `TestMinorityBranchRejoinsThroughAPruningPeer` needed a peer that prunes a stall, so its chain got one certificate; its assertions are the same, and it still fails with the locator's fix taken out. Cost: one read of the index for `node/syncing` on a pruning node.

## teal

The retention limit was the first slot of the R latest epochs. One function now gives the limit of NODE-STORE-5 to pruning, the backfill and `backfill_slot`, and `node/syncing` reads `earliest_slot` before it. `TestCheckpointSyncOverTheEndOfAStallBackfillsTheStall` fails without the fix. Cost: one read of the store in each epoch. It is cached, because `node/syncing` should not wait for an fsync.
