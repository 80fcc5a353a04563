# 1143: a payment that settled got `uetr_conflict` after a cancellation had lost

Found by an independent test of the outbox (model-labelled).

A caller waited behind a void from another account. The void lost to the very payment of that caller, who got 409 or `RJCT`.

**Cause.** Another account's decision removed the entry without its record.

**Fix.** The entry gets the member's record, and the caller's request is compared with it. That also ends the rest of 945, in which the void wins. See [the comparison](outbox-decisions.md).

**Test.** `TestEveryEntryPointGivesOneFinalAnswer`.
