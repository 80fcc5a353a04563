# Bug 662: an unfinalized revocation was reported as "already revoked"

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** A repeated `credential revoke` on partitioned nodes said so, and the token worked after the partition.

**Cause.** The command read revocations from the head.

**Fix.** Only a finalized revocation counts. For one that only the head has, the command says that a reorg can undo it, and when to repeat. After a reorg it drafts it again.

**Test.** `TestUnfinalizedRevocationIsNotReportedAsFinal`, which failed before the fix.

**Cost.** The operator repeats the command; it does not resume the wait.
