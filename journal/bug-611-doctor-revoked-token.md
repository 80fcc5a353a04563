# Bug 611: `doctor` printed `ok token` for a revoked token

**Found by** code reading in an independent test of the operator's tools (model-labelled).

**How it showed.** On a live network with TLS, `api` failed and `token` passed.

**Cause.** The check read only the expiry.

**Fix.** A token gets the checks of a credential against the node's state, and fails if the node answers 401. Without a state, the line says that only the expiry was checked.

**Test.** `TestRevokedTokenFails`, which failed before the fix.

**Cost.** None.
