# Bug 670: a renewal ignored a revocation that was not finalized

**Found by** an independent test of the operator's tools (model-labelled), as a lead.

**How it showed.** On a mock node in a stall, `credential renew --node` gave a revoked token's file a valid serial.

**Cause.** It read revocations from the finalized state, but nodes apply those of the head.

**Fix.** With `--node`, `credential issue` and `renew` use the head's revocations, as `member configure` does.

**Test.** `TestRenewalRefusesAnUnfinalizedRevocation`, which fails without the fix.

**Cost.** One more state download.
