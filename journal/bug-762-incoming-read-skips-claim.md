# Bug 762: a gateway called its own payment `unverified`

**Found by** an independent test of the bank's side (model-labelled). A gateway of one member also had another's key. Of its time-limited payments from that account to its own member, 25 of 160 were `unverified`.

**Cause.** Such a transfer is both outgoing and incoming. If the incoming read came first, it ended the payment without comparing its claim.

**Fix.** The incoming read leaves a queued payment to the outgoing read.

**Test.** `TestIncomingReadLeavesQueuedPaymentToOutgoingRead` failed before.

**Cost.** None.
