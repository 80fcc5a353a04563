# 1511: one node's 429 stopped a key rotation

**Found by** an independent test of the fix of [bug 1260](bug-1260-submit-trusts-one-node.md) (model-labelled). 0.4.0 has it too.

**How it showed.** The first node proved its block, and answered 429 for its state. Each retry asked it again.

**Cause.** The nodes were asked one after another, in the order of their proofs, and a 429 ended that.

**Fix.** All nodes are asked at once, and the most finalized answer is used. The sequential path is deleted.

**Test.** The case `rate_limit` of `TestOneFaultyNodeNeitherStopsNorChangesADraft` failed without the fix. The script passes.

**Cost.** Each node sends its finalized manifest.
