# 1105: a slot in which finality stopped could not be read

**Found by** an independent check of the record of clients' requests (model-labelled).

**How it showed.** `feed` and `account show` exited 1, and a gateway gave 503, while the bank's nodes were not ready.

**Cause.** A syncing node refuses an open slot's segments with 503, and `readRun` read single blocks only after 404 or 410.

**Fix.** It reads them after any refusal.

**Test.** `TestSyncingNodeServesAnOpenSlot` in `internal/archiver` fails on 0.4.0. Its script passes.

**Cost.** None on a path without failures. [One meaning of pruned](one-meaning-of-pruned.md) has the design and the measurements.
