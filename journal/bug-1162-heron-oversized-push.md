# 1162: heron pushed a segment above the frame's limit

Found by an independent test of consensus (model-labelled).

**How it showed.** A full segment with large operations exceeded the 2 MiB of frame 26, and a receiver banned its builder.

**Cause.** `isPushed` counted only transfers.

**Fix.** It also compares the encoding's length, plus the kind's byte, with the receiver's limit. A larger segment is gossiped.

**Test.** `TestSegmentIsPushedOnlyIfItFitsItsFrame` failed before, at the exact boundary.

**Cost.** Such a segment takes gossip's three hops. Join and restart are not affected.
