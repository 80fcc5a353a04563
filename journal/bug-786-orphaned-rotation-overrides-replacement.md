# Bug 786: an orphaned key rotation overrides its finalized replacement

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** A reorg removed a revocation with nonce 0 and a rotation with nonce 1. A rotation to another key was finalized with nonce 0. A node then published the first rotation again, and the account got its key.

**Cause.** A signed operation named its nonce, but not its predecessor.

**Options.** A field for the predecessor changes the operation's format, and with it every stored file and signing tool. The guard of bug 708 would forbid a rotation after a revocation in a stall, when it is most needed. Nodes that drop an orphaned operation do not stop anyone who has the orphaned block.

**Fix.** From version 3, an operation raises its authority's nonce by 1 plus the first 4 bytes of its own root (GOV-3). The next nonce thus names its predecessor, with an error rate of 2^-32, and nonces still ascend. Versions 1 and 2 keep the step of 1, because their history must stay valid, so a chain has the fix once it has upgraded.

**Tests.** The vectors `v3/operation/nonce/*` refuse the orphan in a block and in gossip, and accept it after its own predecessor. `TestOrphanedRotationDoesNotOverrideItsReplacement` runs the operator's commands.
