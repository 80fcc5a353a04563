# Bug 644: one failed signature discarded the others

**Found by** an independent test of the bank's side (model-labelled). With a device that failed for 0.2 s every 15 s, an import of 2,500 rows paid none in 110 s.

**Cause.** An error discarded the whole batch. Since bug 560 that was a job of 256 transfers, so the script passed, but a device that failed more often still made no progress.

**Fix.** A job keeps every signature that it got. An error also reloads the signer, so a signature now belongs to the public key, not to the signer's object. A node's `bad_signature` or `stale_key` discards the account's signatures.

**Test.** `TestFailedSignatureKeepsTheOthers` fails every 50th call, and timed out before. A copy of the script with a failure every 2 s paid 0 of 2,500 rows in 110 s before, and all in 43 s after (one run each).

**Cost.** None. Each error still delays the account by up to half a slot.
