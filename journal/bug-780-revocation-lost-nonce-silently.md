# Bug 780: in a stall, a revocation that lost its nonce waited silently

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** Of two concurrent revocations, one token stayed valid. Its command said so only after the stall.

**Cause.** Only the finalized chain decided a failure, which an issue needs (bug 106).

**Fix.** A revocation fails as soon as the head has another operation at its nonce. Repeating it is safe, even if a reorg brings the first one back.

**Test.** `TestRevocationThatLosesItsNonceFailsWithoutFinality` failed before.

**Cost.** None.
