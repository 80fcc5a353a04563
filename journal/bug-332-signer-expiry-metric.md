# Bug 332: a prepared rotation hid the expiry of a signer's credential

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** Once the next key's line was installed, the alert ended, although the credential in use expired seconds later. `doctor` without a node passed too.

**Cause.** Both reported the file's last line.

**Fix.** The metric has the credential that a ready node last accepted. If that line was replaced, it has the earliest of the new lines, and before any acceptance the earliest of all. `doctor` without a state warns unless every line passes.

**Test.** `TestExpiryMetricFollowsTheAcceptedCredential` and `TestNextKeyDoesNotHideAnExpiringCredential`. Both failed before the fix.

**Cost.** An expired line of a retired key raises the alert while a restarted signer reaches no ready node. A renewal that is appended by hand ends the alert only at the next connection.

**Rejected, and what remains.** Reporting only the accepted credential would keep the alert after `credential renew`, since the signer does not reconnect.
