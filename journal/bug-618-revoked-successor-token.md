# Bug 618: revoking an old token after a rotation revoked the new one

**Found by** code reading in an independent test of the signer's and the credentials' fixes (model-labelled).

**How it showed.** After a rotation on a live network, `credential revoke` drafted the revocation of the old token's serial, which its successor shares.

**Cause.** The serial is shared so that one revocation covers a prepared successor (bug 220). A number does not show which token is meant.

**Fix.** If the member's key is not in the genesis, a token's serial is refused without `--revoke-successor`. The message says that the old token is invalid already. The working token's file needs no flag. Separate serials would bring bug 220 back.

**Test.** `TestTokenSerialAfterARotationIsRevokedOnlyOnRequest`, which failed before the fix.

**Cost.** The state does not record rotations, so a member that was admitted later needs the flag too.
