# Bug 647: one failed signature made a gateway unhealthy

**Found by** an independent reading of the bank's side (model-labelled), and reproduced in a Go test only. After 9 s of successful signing, one error failed the health check at once.

**Cause.** The outage was dated from the start of the job. Admission had the same mistake: it counted the wait for a node, and so failed a request at the key's first error.

**Fix.** An outage starts at the job's latest signature, or at the admission's first use of a key.

**Tests.** `TestOneFailureInALongJobIsNoOutage` and `TestOneFailureAfterASlowNodeIsNoOutage` failed before.

**Cost.** None.
