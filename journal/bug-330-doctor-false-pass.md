# Bug 330: `doctor` passed lost failover and a syncing node's old finality

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** It printed `ok failover` for signers that could use only two clients, and `ok finality` for a syncing node that was 12 slots behind.

**Cause.** `checkFailover` counted the entries of the file. `EvaluateFinality` returned `Timely` when it had no head state to judge by.

**Fix.** The signer's `/health` has its usable and required clients, and `doctor` warns without a spare one. `EvaluateFinality` returns `Unknown`, which is a warning. Under API-AUTH-2 a syncing node with TLS serves no state, so `doctor` advised starting a node that was running; it now runs the checks that need none.

**Test.** `TestSignerChecksUseItsOwnHealth`, a case of `TestNodeChecks`, and `TestSyncingNodeThatServesOnlyItsStatus`. Each failed before the fix.

**Cost.** None.
