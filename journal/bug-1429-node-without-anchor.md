# 1429: one node without an anchor kept a new outbox from paying

Found by an independent test of the gateways (model-labelled). The nodes had pruned, the member had never paid, and `transfer send` failed with `history_unavailable`.

**Cause.** The first node's 404 stood for the genesis, so nothing was skipped, and the next read met pruned blocks. An old anchor did the same.

**Fix.** While the blocks after a checkpoint are missing, the outbox asks the nodes for a later one.

**Test.** `TestOldCheckpointOfOneNodeStopsNoPayment` failed before. The script passes.

**Cost.** Only after such a failure, one anchor from each node.
