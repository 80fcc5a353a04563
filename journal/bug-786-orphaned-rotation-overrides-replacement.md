# Bug 786: an orphaned key rotation overrides its finalized replacement (open)

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** A reorg removed a revocation with nonce 0 and a rotation with nonce 1. A rotation to another key was finalized with nonce 0. A node then published the first rotation again, and the account got its key.

**Cause.** A signed operation names its nonce, but neither its predecessor nor the key that it replaces.

**Fix.** None. Naming either changes the operation's format. The guard of bug 708 would forbid a rotation after a revocation in a stall, when it is most needed. The tool cannot see an orphaned operation, and nodes that dropped it would not stop anyone who has the orphaned block. The command warns at such a draft, and the runbook says to repeat a rotation with the same key.

**Test.** `TestOrphanedRotationDoesNotOverrideItsReplacement` is an expected failure.
