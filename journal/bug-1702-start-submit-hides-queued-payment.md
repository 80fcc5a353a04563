# 1702: an error of StartSubmit hid a queued payment

Found by an independent test of the SDK (model-labelled). While a write of the outbox stalled, `StartSubmit` returned a timeout without `ErrPossiblyQueued`, and the payment settled later. 0.4.0 has no `StartSubmit`.

**Cause.** `admitPayments` took a requested fsync as the sign that it had written, and `StartSubmit` requests none.

**Fix.** `storeBatch` records that it has started, for every entry point. `Pay` now has the same error.

**Test.** `TestErrorAfterAHungWriteSaysThatThePaymentMayBeQueued` fails without the fix. The script passes.

**Cost.** A batch with only final payments also gets `ErrPossiblyQueued` if its transaction fails.
