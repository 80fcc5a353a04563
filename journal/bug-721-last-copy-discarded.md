# Bug 721: heron deleted the last copy of a block for one flipped bit

It was suspected by reading the fix of bug 326 (model-labelled). A Go test reproduced it.

**How it showed.** Eight slots after a read had found one flipped bit in an old block that no peer served, the block's intact transfers gave `history_unavailable` and its finality proof was gone. Restoring the file brought nothing back.

**Cause.** The node made a gap by deleting the block's entry and records, as pruning does. The backfill needed that, because it took every stored entry for an intact block.

**Fix.** A mark in the index makes the gap. `earliest_slot` rises past the block and the block gives 410, but its bytes, header, records and index entries stay, and each transfer has its own checksum. The backfill reads the block again in each slot, and closes the gap with the restored file or a peer's copy.

**Test.** `TestLastCopyOfADamagedBlockKeepsItsIntactTransfersAndItsRecord` failed on all three counts without the fix. The older test of the gap now expects the mark instead of a missing entry.

**Cost.** One more key prefix, without a new format version: an older program ignores the mark and finds the damage again. The node reads one block in each slot while the gap lasts.

**Not done.** The checksum could locate a single flipped bit, but real damage is mostly a whole sector.
