# Bug 785: in a stall, a rotation and a repeated revocation still lost their nonces silently

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** A `rotate-account-key` that lost its nonce said so only after the stall. A revocation that was repeated before the next block never reached its second serial.

**Cause.** The fix for [bug 780](bug-780-revocation-lost-nonce-silently.md) covered only revocations. An equal payload with another `expiry_slot` was a failure, which only finality decides.

**Fix.** Both kinds of rotation fail as soon as the head has another payload at their nonce. An equal revocation at the nonce is a success. An issue or redemption is judged as before. The script passes.

**Test.** `TestRotationThatLosesItsNonceFailsWithoutFinality` and `TestEqualRevocationAtTheNonceIsASuccess` failed before. The script passes.

**Cost.** A waiting rotation downloads each unfinalized block once. A revocation can report the root of the earlier draft.
