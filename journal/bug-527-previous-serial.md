# Bug 527: revoking the serial from before a renewal revoked the renewal

**Found by** an independent test of the signer's and the credentials' fixes (model-labelled).

**How it showed.** A member noted its signers' serials, renewed, and revoked the noted ones. Finality stopped.

**Cause.** Since the fix of bug 220, all credentials of one key have one serial, and `revoke` could not tell such a serial from a token's.

**Fix.** A derived serial has a checksum of its own. `revoke SERIAL` refuses it without `--revoke-key`, and says what it would do.

**Test.** `TestSerialOfAKeyIsRevokedOnlyOnRequest`, which failed before the fix.

**Cost, and what remains.** `revoke FILE` still revokes the key, also for an old copy of the file. A token's `.next` successor shares the token's serial without such a mark.
