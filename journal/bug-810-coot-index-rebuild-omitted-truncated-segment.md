# Bug 810: coot's index rebuild took a truncated block file for pruned history

**Found by** a search for other instances of bug 799 (model-labelled).

**How it showed.** A stopped node's older block file was emptied, and `chain/index` deleted. The node became ready, reported `earliest_slot` 0 and answered `history_unavailable` for 32 of 36 settled transfers.

**Cause.** A closed segment's end comes from its file's size, so a scan of a file that is truncated between two records ends without an error.

**Fix.** A segment is closed only at 4 MiB or more. If one that must be indexed is shorter, and the table has a block past its end, the start is refused with the repair instructions. The same run now ends that way.

**Test.** `TestIndexRebuildRefusesATruncatedSegment` failed before the fix.

**Cost.** None for an intact store.
