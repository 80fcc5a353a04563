# Bug 835: `doctor` fails after a group replacement (open)

**Found by** an independent test of the operator's tools (model-labelled), in 2 of 2 runs. After the runbook's "Stop its signer, and replace the group", `doctor` advises both stopping and starting the compromised signer, and exits 1 whether or not it runs. A rolling upgrade's wait for exit status 0 therefore cannot end in that node directory. If `signer.yaml` is deleted, `member configure` writes it again.

**Cause,** from reading. `examineSignerProcess` ignores the result of `checkGroup`. `configureSigner` checks that the group is registered, not that it is in a set.

**Fix.** No fix was tried.

**Test.** `TestStoppedSignerOfARemovedGroupIsNoFailure` in `internal/doctor` is an expected failure. It does not cover a running signer or `member configure`.
