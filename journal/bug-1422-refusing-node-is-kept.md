# 1422: a node that refused valid transfers was kept for four slots

Found by an independent test of the bank's programs (model-labelled).

One node that answered `nonce_conflict`, `nonce_reused` or `history_unavailable` made an accepted instant payment expire.

**Cause.** Those answers only blocked the queue, also when the node then showed no other transfer.

**Fix.** `verifyRefusal` reads the finalized chain and the head, and leaves the node unless they replace the transfer. A member with a gap is exempt, since that transfer can be in it.

**Test.** `TestNodeThatRefusesAValidTransferIsLeftAtOnce`.
