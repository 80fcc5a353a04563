# Bug 405: one wrong header stopped a signer until its record was removed

**Found by** a review of the signer (model-labelled), in [signer-and-outbox-review.md](signer-and-outbox-review.md).

**How it showed.** By reading: with `required-clients: 1`, a header with a huge `justified_slot` at start-up raised the stored fence and lock. A `Certified` frame does the same.

**Cause.** SIGNER-FENCE-1 took J without a bound, and nothing lowers the record.

**Fix.** While J is over 32 slots past its clock, the signer sets no fence, signs nothing and says why. It starts by itself once the report or the clock is right.

**Test.** `TestFenceWaitsWhileACertificateIsFarAhead`, which failed before the fix with a record at slot 2^30 + 2.

**Cost.** None for correct nodes. A wrong report within the bound still silences the group until the chain has certified that slot.

**Rejected, and what remains.** Capping J would lower the fence when all clocks are behind, which is the case that J exists for. Waiting is safe in that case too.
