# Bug 763: with an accepted gap, a settled payment was `pending`

**Found by** an independent test of the bank's side (model-labelled). The outbox was lost, and the only node had pruned the payment. With `--allow-history-gap`, its repetition got 410 but was stored, and a lookup then said `pending`. In one run 1,583 such payments were queued, with a health of 200.

**Cause.** A queued payment was always taken for the answer, and the option admitted payments of every account.

**Fix.** With a gap, a lookup of a pending payment compares its sender's tip with the proved nonce of a checkpoint, and gives the gap's error if transfers are missing. Once a submission has shown that, the account's further payments are refused and not stored.

**Test.** `TestQueuedPaymentOfAnAccountInTheGapIsNotPending` failed before.

**Cost.** With a gap, such a lookup needs a node and one account proof.

**Rejected.** The script also expects a health of 503, and so still fails. A queued payment cannot be withdrawn, so one request for such an account would take the gateway out of service for good, with the accounts that the option exists to serve. The manual now says that an accepted gap does not fail health.
