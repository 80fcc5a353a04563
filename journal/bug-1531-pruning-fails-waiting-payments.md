# 1531: pruning during a read of incoming transfers failed waiting payments

Found by an independent test of the reads (model-labelled). After an outage longer than the retention, a waiting `PUT /v1/payments` got 410, and the payment settled.

**Cause.** The incoming reader asks where the history starts, and reads from there. If the nodes pruned in between, it returned their 410. The outbox takes that for a permanent refusal, and fails every waiting call with it.

**Fix.** That error is `ErrInconclusive`, because the reader's next run stores a gap. So the task and lookups retry.

**Test.** `TestPruningDuringAReadFailsNoPayment` prunes before each of a restart's first 40 requests in turn, apart from those for blocks. Two cases failed before. Its first three versions passed without the fix, because no payment was waiting at that moment or the pruning came too early.

**Cost.** A retry after 200 ms, only in that race.
