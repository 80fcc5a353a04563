# Bug 668: `account list` failed for a removed member

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** On its own nodes the command ended with `inconclusive`.

**Cause.** It required a current state, which those nodes never receive.

**Fix.** A finalized state with the member's removal suffices.

**Test.** `TestAccountsOfARemovedMemberAreListedOnAPartitionedNode`, which failed before the fix.

**Cost.** The command first waits two slots for a current node.
