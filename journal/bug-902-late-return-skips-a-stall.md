# Bug 902: a node that returned late lacked a stall's results

**Found by** an independent stress test (model-labelled).

**How it showed.** A pruning node that returned by checkpoint sync some time after a stall answered `history_unavailable` for a transfer of that stall, within its retention period. No block of the stall was certified.

**Cause.** The limit was reckoned from the clock, and tested for a stall one epoch above itself, so it passed a stall up to one epoch early.

**Fix.** That of [bug 860](bug-860-certificate-in-stall-ends-backfill.md): the limit counts epochs with finality, so the exception is gone.

**Tests.** Those of bug 860. On running networks each client kept the result for 74 to 83 slots with a retention of 64.
