# 1570: a payment that the policy fails to void is missing from queued debits and the funds check

Found by an independent test of the outbox's fixes (model-labelled). The fix of [1551](bug-1551-failed-submission-passes-policy.md) caused it. 0.4.0 does not have it.

**Steps.**
1. Run a network with 2 s slots, and a gateway with `--policy` and one `--node`. Account 0 has 1,000,000.00. Apply `set-block-limit --max-transfers-per-block 20`, so that a backlog lasts.
2. Post a file of 400 rows of 0.01 from account 0, with `?wait=acknowledged`.
3. `PUT` 900,000.00 from account 0 to account 4, with `?wait=acknowledged`. It is `pending`.
4. Write `blocked_recipients: [4]` to the policy. Restart the gateway.
5. Read `/v1/accounts/0` and `/v1/payments/{uetr}`.
6. Post five rows of 90,000.00 from account 0 to account 5, with `?require_funds=true`.

**Result.** `queued_debits` is 360 minor units instead of 90,000,360. The payment is shown with `amount` 0 and `recipient` 0. The file is admitted, and paid in part: one `ACSC` and four `RJCT AM04`, because the 900,000.00 settles before it. That was so in 2 of 2 runs. Without the policy's change, and on 0.4.0, the sum is right and the file gets 400. In one run with three nodes the void won instead.

**Promise.** [treasury.md](../docs/bank/treasury.md): `queued_debits` has "this gateway's payments without a final result", and `require_funds` "refuses the whole file unless each sender's balance covers its new rows and its queued payments".

**Cause.** `isAcknowledged` is not stored, so after a restart `voidIfBlocked` also replaces a payment that a node holds. `applyReplacement` overwrites the entry with a void of 0, and `SumQueued` adds only the entries. Before 1551 a replaced payment had never left the process. By the code, a lost answer has the same effect without a restart; that was not run.

**Fix.** A void keeps the payment that it has replaced until the UETR is decided. `SumQueued` and the lookups use that one. A snapshot lists the payment before its void, which every release with voids replays as a replacement, so the format is unchanged.

**Test.** `TestReplacedPaymentIsQueuedUntilItsDecision` failed before. It checks the replacement, a replay and a snapshot. The steps now give `queued_debits` with the payment, and 400 for the file.

**Cost.** A pointer for each queued payment. A cancelled payment that never left the process also counts until its void is final. **Rejected** by reasoning: keeping only payments with a stored stamp. A stamp is not synced before the submission, so its absence proves nothing after a power loss.
