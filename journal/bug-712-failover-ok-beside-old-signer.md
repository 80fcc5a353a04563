# Bug 712: `doctor` passed the failover of a 0.2.0 signer that had none

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** With one node down during an upgrade, `failover` was `ok`. The runbook's next restart then silenced the member.

**Cause.** That signer's health has no usable clients, and the check fell back to the configuration alone.

**Fix.** The check is a warning then. It and the runbook name the metric to read.

**Test.** Two rows of `TestSignerChecksUseItsOwnHealth` expect the warning, and failed before. The script passes.

**Cost.** Until the signers are upgraded, the operator reads one metric.
