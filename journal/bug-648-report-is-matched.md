# Bug 648: `/v1/matches` accepted a message that a recall quoted

**Found by** an independent reading of the bank's side (model-labelled), and reproduced in a Go test only. A message within `Recall`, or in an envelope with the status `RJCT`, matched as `settled`. Its digest was stored, so the real message then matched as `duplicate`.

**Cause.** Since bug 567 such an envelope is a restriction, and matching ignores restrictions, because a message may arrive after its date.

**Fix.** The reader also reports it as `File.EnvelopeError`, for which matching gives 400 and stores nothing.

**Test.** `TestPossibleReportIsNotMatched` failed before.

**Cost.** A bank that receives orders in an unknown envelope must post the `Document` alone, also for one that it has matched before.
