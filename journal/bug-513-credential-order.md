# Bug 513: a renewal reversed the lines of a prepared rotation

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** After a routine renewal between steps 3 and 4 of a member key rotation, the documented deletion of each file's first line removed the valid credentials and cut the member off.

**Cause.** `Issuer.Install` removed the issuing key's line and appended the new one.

**Fix.** It replaces the line at its index.

**Test.** `TestRenewalDuringARotationKeepsTheOrderOfLines`, which failed before the fix. `TestInstallRenewsItsOwnCredentialAndKeepsTheOtherKeys` expected the reversed order, and now expects the other.

**Cost.** None.

**Rejected, and what remains.** A file that 0.2.0 has already reversed stays so; the changelog says to keep both of its lines. No command removes retired lines, because a state does not tell a retired key from a next one.

The finder's script passes in a copy that also signs the rotation with the next key, as `governance submit` now requires.
