# 1162: coot pushed a block that exceeds the frame

**Found by** an independent test of consensus (model-labelled).

**How it showed.** A full block with large operations got its builder banned.

**Cause.** The sender checked the number of transfers, and the receiver the frame's 2 MiB.

**Fix.** A block is pushed only if `direct.FitsFrame` accepts it, which reads the receiver's table. Otherwise it is gossiped.

**Test.** `TestBlockAboveThePushFrameLimitIsNotPushed`, which failed before. The script with `--clients coot --node-count 4 --live-member-count 3` saw a block of 2,110,550 bytes, no ban and no gap in finality.

**Cost.** Such a block takes gossip's hops. No other changes its path.
