# Bug 718: the runbook for going back kept a pruned pin

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** The 0.2.0 node stayed syncing on its empty store.

**Cause.** This third runbook repeated the steps for a new store without the one for the pin (bug 700).

**Fix.** It refers to the steps of a switch. The same review's leads corrected the runbooks for restoring a store and moving a key group. Its report that `credential revoke FILE` refuses a 0.2.0 credential around a key rotation changed only the manual: the refusal is intended, and names the serials.

**Test.** None: only text changed. The script's control follows the new steps, and its author saw it pass.

**Cost.** None.
