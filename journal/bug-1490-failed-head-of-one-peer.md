# 1490: one peer could make heron treat a correct head as failed

Found by an independent test of the guards, as a lead from reading (model-labelled).

**How it showed.** A peer announces the network's head and serves a failed block toward it. heron then fetched that head from nobody, and counted every peer with it as unusable until the head changed. It was shown in a unit test only.

**Cause.** The monitor kept one failed head for all peers, although nothing links the served block to the announced head.

**Fix.** Each peer has its own. A head that is known to descend from a failed block still counts for all.

**Test.** `TestFailedBlockOfOnePeerDoesNotCondemnAnotherPeersHead` failed before.

**Cost.** A diverged node may fetch toward one head from each peer instead of from one.
