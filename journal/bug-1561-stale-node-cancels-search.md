# 1561: beside a cut-off node, `governance submit` never found its final operation

**Found by** an independent test of the fix of [bug 1511](bug-1511-rate-limit-stops-rotation.md) (model-labelled). That fix caused it.

**How it showed.** After the correct nodes had been away for 120 blocks, the command downloaded blocks until its timeout.

**Cause.** Each node's chain was searched at once. The stale node's search was empty, and its answer cancelled the others after one probe timeout. A cancelled search kept nothing.

**Fix.** Only the proofs are asked for at once. The finalized chain is then searched once, with each block from any node. The search remembers each block instead of each tip, so that of a head continues too.

**Test.** `TestSubmitFindsItsOperationBesideAStaleNode` failed without the fix. The script passes.

**Cost.** About 200 bytes of memory for each block during the wait, by the struct's size.
