# Bug 740: teal answered 404 for a block that was being pruned

Found by an independent test of the core (model-labelled).

**How it showed.** A finalized slot gave 404, which means an empty slot, between the last 200 and the first 410.

**Cause.** A request reads the store for the root, the header, whether the block is canonical, and its bytes. Pruning could come between any two. By the code, it could also label the block as neither canonical nor finalized.

**Fix.** A block of the head's chain that has disappeared below `earliest_slot` during the request gives 410 (API-ID-1).

**Test.** `TestBlockThatIsBeingPrunedIsFinalizedOrUnavailable` failed without the fix for headers, state roots, blocks, manifests and parts. The finder's script was lost, and was not rerun.

**Cost.** One more read before such an error.
