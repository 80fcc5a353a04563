# Bug 799: coot could not rebuild its index after replacing a damaged block

**Found by** an independent test of the latest fixes (model-labelled).

**How it showed.** A bit flipped in an unfinalized block, and coot fetched the block again. After `chain/index` was deleted, each start exited with a wrong checksum. That repeated on four running nodes, for a bit in a transfer and for one in the record's length. With the fix the node starts in both cases, and finds the block's 30 transfers.

**Cause.** The rebuild scans the block files, discarded copies included, and knew those only by a mark. A copy under 16 KiB with an intact header got no mark, nor did any after a crash between its removal and the mark's commit. With a damaged first page the mark did not help, because the scan needs the record's length to find the next one.

**Fix.** At damage in a committed record, the rebuild reads the blocks' locations from the table. If none is that record's, it continues at the next one. Otherwise the start is refused, as before. Marking every dead block was considered: it covers neither a damaged length nor existing stores.

A transfer lookup also relied on the mark, and exited after each restart at an unmarked dead copy with a damaged header. It now deletes the index before it exits, so the next start repairs it.

**Test.** `TestIndexIsRebuiltAfterADamagedBlockIsDiscarded` (nine kinds of damage, with and without the crash), `TestIndexRebuildAcceptsASegmentThatLostOnlyDiscardedBlocks` and `TestLookupThatFindsAnUnmarkedDamagedCopyCausesOneExit` failed before the fix. `TestIndexRebuildRefusesADamagedReplacement` checks that no needed block is skipped.

**Cost.** One pass over the table's blocks, with 8 bytes for each, only when damage is found.
