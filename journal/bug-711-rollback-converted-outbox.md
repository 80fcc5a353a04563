# Bug 711: the rollback procedure converted a running 0.2.0 gateway's outbox

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** The runbook's `transfer resume` ran with the new program, and the old gateway could no longer use the outbox.

**Cause.** The runbook did not say which version to run. The conversion is one way.

**Fix.** It says so.

**Test.** None in the project: the programs are unchanged. The script's control is the corrected procedure.

**Cost.** None.
