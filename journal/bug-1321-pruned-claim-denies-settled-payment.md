# 1321: a pruned claim denied a settled instant payment

Found by an independent review of the bank's side (model-labelled).

A new gateway whose nodes had pruned a claim, but not its payment, answered 409.

**Cause.** A missing claim counted as another message.

**Fix.** The outcome is `unverified`, and becomes `ACSC` once the gap is read. See [the comparison](outbox-decisions.md).

**Test.** `TestInstantPaymentWithoutItsClaimIsNotDenied/claim_pruned`.
