# Bug 106: `governance submit` had money issued twice

Found by an independent test of the operator's tools (model-labelled).

**How it showed.** Money issued twice. `governance submit --wait included` says to create a finalized operation again.

**Cause.** With `--wait included`, the search decided failures on the head's chain, which may be a minority's.

**Fix.** A lost nonce and an expiry are decided only on the finalized chain.

**Test.** `TestUnfinalizedBranchDecidesNoFailure` failed for both before. The script and its control pass, with one issuance.

**Cost.** In a stall such a failure becomes a timeout, which says that the operation may still take effect.

Since the fix of bug 666, the script fails its set-up: `submit --wait included` refuses the cut-off node. A copy that submits the competing operation with an earlier tool passes.
