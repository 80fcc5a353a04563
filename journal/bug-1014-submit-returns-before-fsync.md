# 1014: `Submit` returned before its fsync

Found by an independent comparison of the documents with the code (model-labelled).

A power loss could drop a payment that `Submit` had accepted.

**Cause.** It skipped the fsync, as `Pay` does.

**Fix.** `Submit` sends at once, and returns after the fsync. `Pay` still skips it, because it returns only a final result, or an error after an fsync.

**Test.** `TestPaymentIsDurableWhenSubmitReturns`.
