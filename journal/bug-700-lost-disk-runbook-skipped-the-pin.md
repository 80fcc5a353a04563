# Bug 700: the runbook for a lost disk skipped the new pin

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** With lost disks at several members, nodes kept a pruned `wss-checkpoint` and stayed `syncing`.

**Cause.** "Replace step 3" named the step that sets the pin, not the one that starts the processes.

**Fix.** It names step 4.

**Test.** No Go test, because only the manual changed. The reproduction's control, which keeps step 3, passes.

**Cost.** None.
