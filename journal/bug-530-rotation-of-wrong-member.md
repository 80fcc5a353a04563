# Bug 530: the next key signed another member's rotation

**Found by** an independent test of the signer's and the credentials' fixes (model-labelled).

**How it showed.** With a mistyped index, `governance sign --member 0` approved the rotation of member 1, which was cut off.

**Cause.** `approveOperation` took the member from the operation when the key was the new one.

**Fix.** The new key signs only with a `--member` that equals the operation's.

**Test.** `TestNextKeySignsOnlyItsOwnMembersRotation`, which failed before the fix.

**Cost, and what remains.** That step needs `--member INDEX`.
