# 1322: a command signed a payment that the gateway's policy forbade

Found by an independent review of the bank's side (model-labelled).

A gateway queued a payment while its node was down, and the bank blocked the recipient. An unrelated `transfer send` on the same file settled it.

**Cause.** Only the signing process was asked for a policy.

**Fix.** A policy marks the file, and other processes refuse to send from it. See [the shared queue](outbox-shared-queue.md).

**Test.** `TestResultDoesNotDependOnWhichProcessReachesAPayment`.
