# Bug 705: `member configure` dropped a node that was added concurrently

**Found by** an independent test of the operator's tools (model-labelled), as a lead.

**How it showed.** In a unit test, the first `configure` after a key rotation overwrote a contribution to which a node had been added since it was read.

**Cause.** Only `add-node` took the directory's lock and read the contribution again.

**Fix.** Both do, and the error says to repeat the command.

**Test.** `TestConfigureKeepsANodeThatWasAddedConcurrently`, which failed before the fix.

**Cost.** None.
