# Bug 515: `doctor` read another signer's health

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** A moved signer exited because its metrics port was taken, and `doctor` in its directory passed.

**Cause.** `/health` did not say whose it was.

**Fix.** It has `genesis_root` and `group_id`, and `doctor` fails if either differs. The runbook names the port.

**Test.** `TestSignerChecksUseItsOwnHealth`, which failed before the fix; `TestMetricsAndHealthFollowTheNodes` checks the body.

**Cost.** A signer of 0.2.0 cannot be identified, and gets a warning.

**Rejected, and what remains.** The labels of `/metrics` would also identify an old signer's group, but not its network.
