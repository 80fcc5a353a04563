# Bug 123: a match was `rejected` for a pending payment

Found by an independent test of the outbox and the gateway (model-labelled). A payment within one member matched as `rejected`, and a slot later as `settled`.

**Cause.** A queued payment counted as incoming.

**Fix.** Only a finalized transfer is incoming.

**Test.** `TestPendingPaymentWithinOneMemberIsNotRejected`.

**Cost.** None.
