# Bug 326: damage was neither repaired nor reported

Found by an independent test of the stores (model-labelled).

**How it showed.** A damaged block (heron, teal) or snapshot (coot) is never repaired or reported.

NODE-STORE-3 now covers damage that a request finds.

## heron

heron only logged a damaged block, and exited if a status query met it. An exit's only cure would also drop the held transfers, so heron repairs: each failed read lists the block, and the node asks one peer for it in each slot. It appends the copy, because another block may have the old range of a cut segment. A damaged snapshot is deleted, and written again if an older one remains.

The first fix wrongly took every system error for a temporary one, and retried without limit. Now only a lack of descriptors or memory is temporary. If the new copy is unreadable too, the node exits. A damaged block that no peer serves for 8 slots becomes a gap: `earliest_slot` rises past it, requests get 410, and the backfill fetches it once a peer has it. An exit there would have let each request stop the node. An unreadable block or oldest snapshot may be the only intact copy, so it stays and the node exits.

Five tests failed without their fixes: `TestDamagedFinalizedBlockIsFetchedAgain`, `TestSnapshotThatARequestFindsDamagedIsWrittenAgain`, `TestUnreadableBlockIsFetchedAgainOrFatal`, `TestDamagedBlockThatNoPeerHasBecomesAGapUntilItIsBackfilled` and `TestUnreadableSnapshotIsDeletedUnlessItIsTheOldest`. `damaged_block_never_repaired.py` passes. So does `unreadable_block_is_never_repaired.py` with its controls: by an exit where the whole file is unreadable, and by the gap with pruned peers.

The cost: a gap also removes the intact transfers and the finality proof of its block.

A block that is not older than both finalized snapshots cannot become a gap, and at first it gave 500 for as long as finality stalled. An exit was rejected: a partition of 8 slots would have cost the store, which did not open with a damaged block after its last snapshot. Such a block now gives 410 after the same 8 slots, while its header stays and its repair continues. If a restart would replay it, the node first writes its finalized state from memory as a snapshot, beside the two that peers download. An unfinalized block is kept too, since signers may be locked on it.

`TestDamagedRecentBlockThatNoPeerServesStopsGiving500` failed without that fix for each of five positions of the block. It also opens the store again. On real processes with all peers down, the block and the feed went from 500 to 410, the node restarted, and both gave 200 once the peers returned. The earlier program stayed at 500.

The cost: one more snapshot, and a 410 for a slot above `earliest_slot`. A restart before the snapshot is written still fails with a clear error if it must replay the block.

## coot

coot aborted each download of a damaged snapshot and kept the file. It now deletes the file, saves its finalized state in its place, and exits with an error that says to start again. Rebuilding the older state was rejected, since it can need a replay from genesis under the chain's lock. `TestDamagedSnapshotIsReportedWhenServed` failed before. `coot_damaged_snapshot.py` and its control pass. Cost: a restart, after which the older checkpoint's state gives 404 until the next epoch.

A second test found that coot still answered 500 indefinitely when reads of a block file failed with EIO, since only wrong or missing data was fatal. Now any failure to open or read an existing block file or snapshot for a request is fatal, other than a lack of descriptors or memory, and the error names the file and both cures. Counting EIO as damage was rejected: recovery truncates a damaged tail and deletes a damaged snapshot, and unreadable data may be intact. `TestUnreadableFileIsFatalWhenServed` failed before for a block, a transfer and a snapshot. `unreadable_block_is_never_repaired.py --client coot` and its control pass. Cost: one transient EIO stops the node.

## teal

teal turned damage that a request found into a 500. It now exits with the remedy, for the API and for peers, and a start deletes damaged state files. Test: `TestDamageThatARequestFindsEndsTheProcess`, seen failing with the fix taken out. The scripts and their controls pass. A later test showed that a read error such as EIO still gave 500. That now exits too (`TestUnreadableFileEndsTheProcessAndAShortageDoesNot`, seen failing), and its script passes. Cost: it does not fetch the one block again; the remedy is a resync.
