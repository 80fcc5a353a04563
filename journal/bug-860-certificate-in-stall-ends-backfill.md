# Bug 860: one certificate in a stall ends a returning node's backfill (open)

**Found by** an independent test of the core (model-labelled).

**How it showed.** On all three clients, a pruning node that returned by checkpoint sync answered `history_unavailable` for a transfer that it had acknowledged, 30 slots after finality with a retention of 48.

**Cause,** by reading. NODE-STORE-5 takes `justified_slot` for the stall's start, but a certificate raises that without finalizing anything.

No fix was tried, and there is no test.
