# Bug 612: `doctor` exited 0 for a node that was stuck syncing

**Found by** code reading in an independent test of the operator's tools (model-labelled).

**How it showed.** A live node that waited for a future `--wss-checkpoint` got only warnings.

**Cause.** Syncing was a warning, so only the finality check could fail, after two checkpoints and 8 slots.

**Fix.** Syncing is a failure, because such a node serves neither signers nor payments. One observation cannot tell a stuck node from a slow one, and a limit on the head's age would pass a node that has just restarted, or waits with its peers' head.

**Test.** `TestNodeChecks` and `TestSyncingNodeThatServesOnlyItsStatus` expected the warning. They now expect a failure, and failed before the fix.

**Cost.** `doctor` exits 1 during a healthy sync too.
