# Bug 788: the manual had a gate that could not pass, and an incomplete scrape step

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** With `retain-epochs`, the audit that ends a client switch or a rollback always failed with `history_unavailable`. A gateway in the nodes' Prometheus job had `up` 0.

**Cause.** An audit replays from the genesis. A gateway accepts only caller tokens.

**Fix.** A pruning node is checked by its `earliest_slot`; 0.2.0 reports no `backfill_slot`. The manual gives the gateway its own job, and says that its token can spend. The gateway still has no token for metrics alone.

**Test.** None in Go: only documents changed.

**Cost.** None.
