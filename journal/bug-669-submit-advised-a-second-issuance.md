# Bug 669: `governance submit` advised repeating a payload that had taken effect

**Found by** an independent test of the operator's tools (model-labelled), as a lead.

**How it showed.** Of two drafts that differed only in their expiry, one took the nonce. The submission of the other said "create this one again", which would issue the money twice.

**Cause.** It compared only the operations' roots.

**Fix.** If kind and payload are equal, the error says that the payload has taken effect. The exit status stays 1, because the drafts may have been meant as two operations.

**Test.** `TestSamePayloadAtTheNonceIsReportedAsApplied`, which failed before the fix.

**Cost.** None.
