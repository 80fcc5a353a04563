# 1325: a stale node stopped the incoming reader

Found by an independent review of the bank's side (model-labelled). A gateway that had been down past the retention read no incoming payment any more, with a health of 200.

**Cause.** The current node answered 410, and the stale node's empty range then counted as success. The property test showed the same in the balances.

**Fix.** `CallAt` refuses an answer from before the proof of a node that lacked the data ([the minimum position](minimum-position.md)). The reader then visits every range that a source lists.

**Test.** `TestStaleNodeChangesNoAnswer` failed before in its odd seeds. The script passes.

**Cost.** A page of a feed that only a stale node could yet fetch is 503 instead of an empty page.
