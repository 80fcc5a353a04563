# 1106: the archive was not used while the nodes were not ready

**Found by** an independent check of the record of clients' requests (model-labelled).

**How it showed.** `receipt get` and `transfer status` failed for an archived payment.

**Cause.** A syncing node answers 503 for a root that it lacks, and `readHistory` fell back only after 404 or 410.

**Fix.** It asks the archive after any refusal, and a finalized root that a syncing node refuses counts as history that it lacks.

**Test.** `TestSyncingNodeProvesArchivedAndRetainedTransfers` fails on 0.4.0. Its script passes.

**Cost.** None on a path without failures. [One meaning of pruned](one-meaning-of-pruned.md) has the design and the measurements.
