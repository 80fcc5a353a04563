# Bug 765: beside a history gap, the lookup of a new account's payment failed

**Found by** an independent test of the bank's side (model-labelled), by reading, and reproduced in a test. The lookup of a queued payment gave `not_found` for its sending account.

**Cause.** With a gap, the lookup reads the sender's nonce from the last epoch checkpoint. An account that was opened later is not there.

**Fix.** If that checkpoint follows every gap, the account has no transfer in one, so its payment is pending.

**Test.** `TestQueuedPaymentOfAnAccountOpenedAfterTheGapIsPending` failed before.

**Cost.** None.
