# 1426: one node's false nonce stopped an account

Found by an independent test of the gateways (model-labelled). A node refused a transfer and reported the next nonce. The account's payments got 410, although the outbox had no gap.

**Cause.** `readAccountHistory` took the node's unproved account, and blamed the pruned history for the missing transfer.

**Fix.** It takes a proved account.

**Test.** `TestFalseNonceStopsNoAccount` failed before. The script passes.

**Cost.** A sender that is still behind after the latest blocks are read costs one chunk and the blocks since the checkpoint.
