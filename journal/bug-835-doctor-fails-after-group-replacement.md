# Bug 835: `doctor` failed after a group replacement

**Found by** an independent test of the operator's tools (model-labelled), in 2 of 2 runs. After the runbook's "Stop its signer, and replace the group", `doctor` advised both stopping and starting the compromised signer, and exited 1 whether or not it ran. `member configure` wrote a deleted `signer.yaml` again.

**Cause.** Both checked that the group is registered, not that it is in a set.

**Fix.** For a group outside both sets, `doctor` gives only the warning to keep the signer stopped, also if the group was convicted or its credential revoked. `member configure` skips that signer and says so.

**Test.** `TestStoppedSignerOfARemovedGroupIsNoFailure` reported `signer:failure` before.
