# Bug 517: the rolling upgrade's gate passed before the first vote

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** `doctor` passed within a second of a signer's restart, so three signers were inside their fences together and finality paused.

**Cause.** That of bug 343: a new process was healthy for four slots.

**Fix.** See [bug 343](bug-343-restart-loop.md). The runbook also asks for `ok sync` and `ok failover`, because a syncing node is only a warning.

**Test.** `TestSignerIsUnhealthyUntilItsFirstVote`, which failed before the fix.

**Cost.** Each step of a rolling restart takes three slots longer.

**A wrong guess.** The first fix exempted the chain's first four slots, so that a launch would stay healthy. The finder's script restarts its signers in those slots, and still showed the bug. The exemption now covers only a signer whose fence skips nothing.

The script's set-up failed in three runs, because `doctor` never passed. In the one whose logs were kept, the signer had read an empty `signer.yaml`: the harness rewrites that file in place just after the start.
