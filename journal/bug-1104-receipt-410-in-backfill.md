# 1104: a receipt was 410 during a backfill

Found by an independent test of clients' records (model-labelled).

**Cause.** Only `GetFeedPage` asked whether missing history was final.

**Fix.** `Call` decides that for every caller.

**Test.** `TestReceiptIsNotPrunedDuringABackfill` was written after that change, and was not seen to fail. The script passes.

**Cost.** A status request to each node before a 410.
