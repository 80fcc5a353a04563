# Bug 717: `doctor` passed a key whose earlier credential was revoked

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** After `credential revoke SERIAL` for a renewed 0.2.0 credential, the node stayed admitted, `doctor` said ok, and `credential renew` refused the key.

**Cause.** The fix of bug 709 changed what a renewal takes for a revoked key, but not what `doctor` does.

**Fix.** `doctor` uses the same check, and names the cure. The revocation itself cannot do more: a 0.2.0 serial does not identify its key, so the runbook now starts with the file.

**Test.** `TestRenewalOfARevokedCredentialFails` failed before.

**Cost.** Revoking such a serial commits the member to replacing the key.
