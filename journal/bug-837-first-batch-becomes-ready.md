# Bug 837: the runbook said that the first upgraded batch stays syncing

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** In the upgrade from 0.1.0, a first batch that restarted within about a slot became ready, and built an unfinalized branch until the second batch was upgraded.

**Cause.** SYNC-ROUND-2 accepts the recent certificate in the store. The runbook omitted that case.

**Fix.** The runbook describes it. No program changed, so there is no test and no cost.
