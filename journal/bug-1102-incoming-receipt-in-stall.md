# 1102: a final incoming result needed a current proof

Found by an independent test of clients' records (model-labelled). In a stall, `/v1/receipts/{uetr}` and `/v1/incoming/{uetr}` gave 503 for final transfers.

**Cause.** A lookup that could not rule out further payments returned only the settled ones of an incoming list.

**Fix.** It returns every final result with its error. The receipt is served from that, and the list has `is_complete: false`. `transfer status --gateway` takes only settled transfers from such a list. `/v1/matches` still gives 503 for a rejection in a stall, because `rejected` says that no later transfer has settled the UETR.

**Test.** `TestFinalIncomingResultsNeedNoCurrentProof` failed before, and `TestRejectionInAnIncompleteListIsNoResult` covers the command. The script passes.

**Cost.** Those answers come after the proof timeout of three slots.
