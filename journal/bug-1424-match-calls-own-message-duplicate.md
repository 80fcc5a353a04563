# 1424: `/v1/matches` called the paid message a duplicate once the old key was removed

Found by an independent test of the bank's programs (model-labelled).

After the documented end of a key rotation, the very message of an earlier instant payment got `duplicate`.

**Cause.** `IsClaimedByOther` took "no key confirms the code" for "another message".

**Fix.** It returns `ErrUnconfirmedAcceptance`, and the match is `unverified`. `settled` would be unsafe, since a payer can search for a second message with the same 30 bits. See [the comparison](outbox-decisions.md).

**Test.** `TestClaimWithAnUnconfirmedCodeIsNotThatOfAnotherMessage`. `TestFaultyPayerGetsNoCreditWithoutAcceptance` now expects `unverified` for a false code, and still `duplicate` for another message.
