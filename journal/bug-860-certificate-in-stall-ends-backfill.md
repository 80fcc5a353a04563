# Bug 860: one certificate in a stall ended a returning node's backfill

**Found by** an independent test of the core (model-labelled).

**How it showed.** On all three clients, a pruning node that returned by checkpoint sync answered `history_unavailable` for a transfer that it had acknowledged, 30 slots after finality with a retention of 48.

**Cause.** NODE-STORE-5 took `justified_slot` for the stall's start, but a certificate raises that without finalizing anything.

**Fix.** The retention limit counts only epochs that have a finalized record. A stall has none, whatever was certified in it. A backfilling node asks for a record of each epoch, and goes on until enough epochs count.

**Tests.** heron's `TestCheckpointSyncOverTheEndOfAStallBackfillsTheStall`, teal's `TestReturningNodeBackfillsAStallWithinItsRetention`, and for all three the conformance case `join/backfill_of_stall`. On running networks each client returned by checkpoint sync, kept the result, and pruned it after 56 slots with a retention of 48.
