# Bug 617: a compromised host's file could choose the serial to revoke

**Found by** code reading in an independent test of the signer's and the credentials' fixes (model-labelled).

**How it showed.** With its own serial revoked, a file yielded the serial of a forged line, of a forged `FILE.next`, or of a healthy key's copied credential. A forged line also blocked the first revocation.

**Cause.** One line had to verify, but the serials came from all.

**Fix.** A serial counts if the member's current key signed it, or it is derived from the file's key. Another key's derived serial is ignored, and verified lines for several keys are refused. Any other serial may be a 0.2.0 credential by the member's next key, so the command refuses and lists it as unverified.

**Test.** `TestRevocationTakesNoSerialOfAnotherKeyFromAFile` and `TestForgedKeySerialDoesNotBlockARevocation`, which failed before the fix.

**Cost.** None. A file that was replaced as a whole by another key's valid one cannot be detected.
