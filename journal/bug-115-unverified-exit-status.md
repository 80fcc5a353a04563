# Bug 115: exit status 3 for a settled payment

Found by an independent test of the outbox and the gateway (model-labelled). `transfer send` and `transfer status` exited with 3 for `unverified`.

**Cause.** Every final status but `settled` counted as a rejection, and callers without details got `unverified` too.

**Fix.** Only `rejected` and `expired` give 3, and `unverified` gives 4. Bug 116 has the other half.

**Test.** `TestUnverifiedPaymentDoesNotExitAsRejected`.

**Cost.** None.
