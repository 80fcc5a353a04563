# 1121: unsigned payments passed the policy and `DELETE`

Found by an independent test of instant payments (model-labelled).

With the key device absent, a forbidden and a cancelled payment both settled when it returned.

**Cause.** A device job stored stamps before it signed, and a stamp counted as a signature.

**Fix.** A stamp is stored at the first submission, and the policy is asked again then. See [the shared queue](outbox-shared-queue.md).

**Test.** `TestResultDoesNotDependOnWhichProcessReachesAPayment`.
