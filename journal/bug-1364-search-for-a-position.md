# 1364: a search for a block's position said that no node can answer

**Found by** an independent test of the dashboard in a browser (model-labelled).

**Cause.** The number was taken for a slot. The nodes found its header, and then refused the request for that slot's segments.

**Fix.** A number from `SEGMENT_BASE` on is a position, and `position` may precede it. One from `MAX_SLOT` on has no block. A segment's title names the segment.

**Test.** `TestSearchAcceptsAPosition` failed without the fix. On a devnet, the `block_position` of `transfer send --json` gave the error before, and its segment afterwards.

**Cost.** None.
