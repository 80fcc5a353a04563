# 1141: one account's unsent payments stopped all others

Found by an independent test of the outbox (model-labelled).

After an interrupted import, `transfer send` from another account signed nothing while a gateway of the member was sending.

**Cause.** The limit beside another writer counted the stamps of queues that nobody was sending.

**Fix.** It leaves out a queue that is not released, has failed, or whose key does not sign. See [the shared queue](outbox-shared-queue.md).

**Test.** `TestUnsentPaymentsOfOneAccountDoNotStopAnother`.
