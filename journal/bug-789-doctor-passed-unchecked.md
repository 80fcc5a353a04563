# Bug 789: `doctor` passed two checks that it could not make

**Found by** code reading in an independent test of the operator's tools (model-labelled).

**How it showed.** It printed `ok failover` if the signer did not answer or another did, and passed a credential whose `FILE.superseded` was unreadable.

**Cause.** Both errors left the default result.

**Fix.** Both are warnings. A missing `FILE.superseded` still passes: a key that never had a credential of 0.2.0 has none.

**Test.** `TestSignerChecksUseItsOwnHealth` and `TestUnreadableSupersededFileIsAWarning` failed before.

**Cost.** None.
