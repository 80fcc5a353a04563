# 1471: a reader stops at empty slots that no source lists

**Found by** the property test of [one meaning of pruned](one-meaning-of-pruned.md).

**How it showed.** The archive ends, whole slots are empty, and the node's history starts after them. The feed gets `history_unavailable`, although every block is served.

**Cause.** `listBlocksAfterSlot` crosses only the rest of one slot.

**Open.** The next export closes that gap from the archive's own headers.

**Test.** `TestFeedCrossesEmptySlotsThatNoSourceLists` is an expected failure.
