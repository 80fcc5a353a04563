# 1512: a half-silent node held a key rotation

**Found by** an independent test of the fix of [bug 1260](bug-1260-submit-trusts-one-node.md) (model-labelled). 0.4.0 has it too.

**How it showed.** The first node proved its block and never sent its state. The command failed after 50 s.

**Cause.** The sequential path of [bug 1511](bug-1511-rate-limit-stops-rotation.md) had no timeout of its own.

**Fix.** That bug's. After the first answer, the other nodes have one probe timeout.

**Test.** The case `silence` of `TestOneFaultyNodeNeitherStopsNorChangesADraft` failed without the fix. The script passes.

**Cost.** None further.
