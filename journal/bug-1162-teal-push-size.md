# 1162: teal pushed a segment that exceeded its frame

**Found by** an independent test of consensus (model-labelled): a full segment with large operations got its builder banned.

**Cause.** The builder counted transfers, and the receiver bytes.

**Fix.** A segment is pushed only if it fits frame 26. A larger one is gossiped as a manifest.

**Tests.** `TestSegmentIsPushedOnlyIfItFitsTheFrame` failed without the fix. `TestLargestBlockFitsEveryFrameThatCarriesIt` found no other such frame. With teal at three members and coot at the fourth, the script has a block of 2,110,552 bytes, and one ban before the fix and none after.

**Cost.** Such a segment takes gossip's hops. Join and restart are not affected.
