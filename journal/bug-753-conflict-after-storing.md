# Bug 753: a request got 409, yet was stored and sent

**Found by** an independent test of the bank's side (model-labelled). One transaction of a file had an earlier time limit than another gateway's transfer. The file got 409, its other transaction settled, and a corrected file paid that again. A single order that got this 409 was sent after an outage, with the refused expiry.

**Cause.** The fix of bug 683 returned `ErrConflict` after `Enqueue` had stored the batch.

**Fix.** Only a comparison with what the outbox has stored gives `ErrConflict`. For another outbox's later expiry, a single payment gets a temporary error, and a batch waits for finality and gets every result. A refusal also says how many other payments of its batch were accepted earlier.

**Test.** `TestStoredFileGetsNoConflictForAnotherGatewaysExpiry` failed before, as did `TestSecondGatewayRefusesEarlierExpiry`, which now expects 503.

**Cost.** Such a file is answered only at finality. Repeating it then gives 409 if its business details differ, and no results.

**On real nodes.** With two gateways in a stall, the order and the file both got 409 before the fix, and the file's other payment settled. Now the order gets 503, and the file a result for each transaction.
