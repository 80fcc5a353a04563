# 1555: one gateway said conflict and the other `unverified`

Found by an independent test of the outbox's fixes (model-labelled). The fix of 1241 caused it.

A file with a time limit had paid a UETR for another creditor. An instant payment with its terms got 409 only at the gateway that had sent the file.

**Cause.** The keys were used only for a transfer with a tag, and here the tag is in the claim.

**Fix.** They are used for every unverified outcome of the payer, which costs that rare answer one `Check`.

**Test.** `TestOtherDetailsAreAConflictAtEveryEntryPoint`.
