# Bug 703: the runbook revoked the token that its commands use

**Found by** an independent test of the operator's tools (model-labelled), as a lead.

**How it showed.** On a live network the command, and its repetition, ended with 401, so it never confirmed that the revocation was finalized.

**Cause.** The runbook issued the new token after the revocation.

**Fix.** It issues the token first, and revokes with it.

**Test.** No Go test, because only the manual changed. On a live network that order exits 0.

**Cost.** None.
