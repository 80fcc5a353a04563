# 1149: a gateway's policy cancelled a random part of an import

Found by an independent test of the outbox (model-labelled).

`transfer import` on the file of a gateway ended with up to 2,195 of 5,000 rows expired.

**Cause.** Whichever process reached a row first signed or voided it.

**Fix.** The import is refused as a whole, before it stores anything. See [the shared queue](outbox-shared-queue.md).

**Test.** `TestResultDoesNotDependOnWhichProcessReachesAPayment`.
