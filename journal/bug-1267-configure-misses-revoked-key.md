# 1267: `member configure` missed a revoked node key in `signer.yaml`

**Found by** an independent test of the operator's tools (model-labelled).

**Cause.** It knew only the contribution's key and the present one as retired, so it missed every key in between.

**Fix.** It judges each entry itself: by its key's serial among the revocations, and by the current key of the node at its address.

**Test.** `TestConfigureNamesEachReplacedNodeKey` failed without the fix. `TestConfigureNeverListsAReplacedNodeKey` expected no warning for one such entry, and now expects it. The script passes.

**Cost.** None measured.
