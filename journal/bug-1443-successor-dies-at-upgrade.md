# 1443: a signed successor could never apply after the upgrade to version 3

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** A draft with `--after` got nonce n + 1 in version 2. Its predecessor applied in version 3, which passes that nonce.

**Cause.** The nonce depends on the version in which the predecessor applies, and the draft took that of the next slot.

**Fix.** No nonce is right in both versions. While version 3 is scheduled, a draft ahead, by `--after` or `--nonce`, is refused unless it or its predecessor expires before the upgrade. The error names three remedies. The reverse case is refused too: a draft in version 3 after an operation whose nonce was used in version 2, or by another operation.

**Limit.** A draft that was made before the upgrade was scheduled can still be passed. It then has no effect, and must be drafted again.

**Test.** `TestDraftAheadHasOneNonceAcrossTheUpgrade` failed with the refusals removed. The script requires the draft to succeed, so it was adapted: a refusal must write no file, and the draft that it advises must apply.

**Cost.** In the week before the upgrade, a draft ahead needs a shorter `--valid-for`, or waits.
