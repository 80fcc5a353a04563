# Bug 854: a time-limited message that 0.1.0 had paid was refused as another payment

**Found by** an independent test of the bank's tools (model-labelled).

**How it showed.** Each import said that the payment may still settle, after it was final. Nothing was paid twice.

**Cause.** The file had the payment queued without its time limit. A process read the chain only for a new payment, so it refused on the queue alone, and the next process did the same. A queued order with another amount or account had the same effect if another outbox had since finalized the caller's.

**Fix.** Before any refusal that rests on a queued payment, a process that has not caught up with that member reads its history, and decides again.

**Test.** `TestPaidPaymentIsNotRefusedForItsQueuedEntry` has the three cases on both protocol versions, and fails without the fix.

**Cost.** A process's first such refusal needs a node, and on versions 1 and 2 a current proof.
