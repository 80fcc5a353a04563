# Bug 663: a renewal erased a 0.2.0 serial

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** After a renewal and a revocation by file, the earlier credential still admitted the key.

**Cause.** The renewal replaced the random serial by the derived one.

**Fix.** A renewal keeps the serial of the line that it replaces.

**Test.** `TestRevocationCoversARandomSerialAfterARenewal`, which failed before the fix.

**Cost.** Such a key keeps a random serial. Revoking it by number disconnects the process without asking for `--revoke-key`. A serial that was already overwritten is not recovered.
