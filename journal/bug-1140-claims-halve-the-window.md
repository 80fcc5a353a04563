# 1140: claims halve the window of references (open)

Found by an independent test of the outbox (model-labelled).

Under `--allow-history-gap`, a UETR from the gap was paid again from another account after 2,100 payments, although the manual said over 4,096.

**Cause.** Each claim takes an entry of the ledger's window.

**Fix.** None without a protocol version. Only a zero reference takes no entry. But the reference is what makes the ledger decide a claim once, and what gateways of 0.4.0 search for, so they would deny such payments. The window is part of the state, and the outbox cannot check a UETR in a block that nobody has. The manual now counts transfers, which can be 2,048 payments.

**Test.** `TestUETRInAnAcceptedGapIsProtectedFor4096PaymentsWithClaims` is an expected failure.
