# Bug 526: the offline upgrade of a 0.1.0 `signer.yaml` was refused

**Found by** an independent test of the signer's and the credentials' fixes (model-labelled).

**How it showed.** Step 2 of the upgrade runbook failed, with the member's nodes already stopped.

**Cause.** The fix of bug 221 reported a key that could not be checked offline as an unknown key.

**Fix.** The two are separate errors. An unchecked key does not prevent the rewrite of a file of the first format.

**Test.** `TestOfflineConfigureUpgradesAnOldSignerFile`, which failed before the fix.

**Cost, and what remains.** That one rewrite can list a revoked key that is still in the member directory, as in 0.2.0. Allowing only the keys that the old file lists would refuse the nodes that the runbook adds beforehand.
