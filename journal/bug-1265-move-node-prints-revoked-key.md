# 1265: `member move-node` printed a revoked key

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** After a node key was replaced, the entry for the other members' `boot_nodes` had the old key.

**Cause.** It came from the contribution, which keeps a replaced key. The command had a second way to find the current one, for the signers' files.

**Fix.** `move-node` and `configure` share `readCurrentKey`.

**Test.** `TestMoveNodePrintsTheCurrentKey` failed without the fix. The script passes.

**Cost.** The command fails for a node directory that has neither `node.key` nor `node.credential`.
