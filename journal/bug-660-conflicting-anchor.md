# Bug 660: a node left its finalized chain for a conflicting one (partly open)

Found by an independent test of the operator's tools (model-labelled).

**How it showed.** Three of four members restored old stores without their signers' records, and finalized a second chain. The fourth member's intact nodes then synced to it without an error, and a settled payment gave 404.

**Cause.** Checkpoint sync never tested that the anchor descends from the node's finalized block.

**Fix.** SYNC-JUMP-4. Its first version tested only the anchor's server; a node that had just synced to the other chain looked pruned, and passed. Step 3 asks the other peers.

**What remains.** The second chain is still finalized: two thirds of the stake have lost their records, which is beyond the fault bound. The runbooks now send operators to the procedure that compares the stores first. `make test-known-bugs BUG=660` shows it. A node whose peers have all pruned its finalized block finds a conflict only if its backfill reaches that block.

## heron

- **Cause:** Checkpoint sync never tested that the anchor descends from the finalized block.
- **Fix:** `syncer/conflict.go` tests anchors and bundles. `Archive.checkGapEnd` exits when the backfill bypasses that block, also if the other chain has no block at its slot and joins an earlier stored one.
- **Test:** `TestConflictingAnchorIsNotAdoptedSilently` fails without the fix.
- **Cost:** One more block is downloaded for an anchor over 64 slots away. A node that refuses stays syncing, so with TLS it answers 503.
- **Mistakes:** The first fix took the anchor from a server that counted as pruned, and only the backfill found the conflict. heron now asks one peer of each member that has the history (step 3). It also repeated each refusal in every task, about 3,500 times in 20 slots; it now asks such a peer once a slot (153 times). `TestPrunedServersAnchorIsTestedAgainstOtherMembers` and `TestConflictingAnchorIsRequestedOncePerPeerAndSlot` failed before. Without `--early`, heron kept its chain in 4 of 4 runs.
- **Cost of step 3:** Up to one block request for each member. If no such peers are connected, only the backfill finds the conflict.

## coot

coot never compared an anchor with its finalized block. It now follows SYNC-JUMP-4, and repeats step 1 under the write lock. Its backfill also exits if the new chain joins the stored history before that block. `TestCheckpointSyncKeepsTheFinalizedBlock` fails without the fix in each of its four conflicts.

The first version was not enough. In the script without `--early`, coot refused the anchor, and took it 21 ms later from a node that had just synced to it and so could not be tested. For such a server coot now asks the peers that have the history, and refuses if members with more than a third of the stake lack the block. Cost: up to one block request for each member before a distant checkpoint sync. What remains: without such peers connected, only the backfill finds the conflict.

## teal

teal adopted any verified anchor. It now tests the anchor against its finalized block (SYNC-JUMP-4), and the store refuses backfilled blocks that pass over its earlier history, also if they join it at an older block. `TestConflictingAnchorIsRefused` and `TestBackfillFailsAtAConflictWithEarlierHistory` failed with the fix taken out.

If the server has pruned that block, teal asks one peer of each member that has the history, excluded peers too (step 3). `TestAnchorOfAnUntestableServerIsCheckedWithOtherMembers` failed without that. In the script without `--early`, teal keeps its finalized block. It also did in one run without step 3, in which the other two clients refused the anchor too, so only the Go test shows that step. Cost: one more block request for a distant anchor, or one for each member under step 3; if peers with over a third of the stake do not respond, the sync waits for their timeout.
