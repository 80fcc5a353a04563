# Bug 512: the tools used a syncing node's old state

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** With a syncing node as `--node`, `credential renew` signed a new credential for a revoked key, `checkpoint export` replaced a bundle by an older one and printed a retired set's pin, and `governance status` listed a removed group.

**Cause.** `sdk.Call` falls back to a node that is not ready, and no caller looked at the age of the answer. A ready node that is cut off gave the same.

**Fix.** `governance.CallCurrentNode` confirms the latest finalized slot with `Pool.CheckAbsence`, and calls only a node that has it. The status, the export and every command that reads the registry with `--node` use it.

**Test.** It failed before the fix, for a syncing and a cut-off node. [Bug 905](bug-905-old-answers.md) has since replaced the refusal by a mark, proved the registry, and replaced the test.

**Cost.** These commands now compute the genesis state and verify the handoffs. They fail after two slots without a current node, which includes a removed member's node and, in a stall or on version 1, a node of 0.2.0. `--checkpoint-bundle` still works offline.

**Rejected, and what remains.** Checking after the download was rejected: a large state is out of date when it arrives. Unlike a bank's commands, these take every `--node` as an own node by default. The registry is unproved, so its node is believed anyway, and the documented commands would otherwise fail on version 1. A node that lies can therefore still supply an old registry or an old valid anchor.

The finder's script now passes for another reason: with TLS, a syncing node answers 503 (API-AUTH-2). On devnets without TLS, of protocol versions 1 and 2, the status and the export worked while healthy and in a stall. On a node without peers they failed, where the previous program exited 0.
