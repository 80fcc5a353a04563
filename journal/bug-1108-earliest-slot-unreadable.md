# 1108: a node's earliest slot could not always be read

**Found by** an independent check of the record of clients' requests (model-labelled).

**How it showed.** A statement of teal's `earliest_slot` failed with `history_unavailable`.

**Cause.** If that slot is empty or begins with a view change, only the parent's position shows that no block is omitted, and the parent is pruned. This is the report's lead; the original run's record was not examined.

**Fix.** A block that certifies its parent, as each view change must, has the parent's position as its justified one. `findParentPosition` uses that.

**Test.** `TestOldestBlockProvesThePositionOfItsPrunedParent` fails on 0.4.0. One run of the history check with the reported seed passed, with 33 such checks; its timing is not reproducible. An oldest block after empty slots that does not certify its parent stays unprovable from those slots. So does a receipt that needs pruned roots.

**Cost.** One block is downloaded when the parent is missing. [One meaning of pruned](one-meaning-of-pruned.md) has the design and the measurements.
