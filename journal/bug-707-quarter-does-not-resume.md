# Bug 707: a quarter of the stake no longer resumes blocks after a full stop (open)

Found by an independent review of the changed promises (model-labelled), by reading.

**How it showed.** `stale-nodes.yaml` expected unfinalized blocks from 30% of the stake, and now expects none. Finality needs two thirds, as before.

**Cause.** It is the cost of two fixes: readiness needs over a third of the stake (bug 209), and a signer's clock three fifths (bug 212).

No fix was tried. `TestQuarterOfTheStakeProposesAfterLongOutage` is the expected failure for the signer's part.
