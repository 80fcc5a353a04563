# 1266: `doctor` printed `ok` for a revoked credential

**Found by** an independent test of the operator's tools (model-labelled).

**Cause.** A revoked node is disconnected, and with TLS then serves no state. Without a state only the expiry was checked, and that passed.

**Fix.** A credential that was not checked against a state does not pass. The finding says that a revocation has this effect, and to ask a ready node, which then gives a failure.

**Test.** `TestCredentialDoesNotPassWithoutAState` failed without the fix. The script passes.

**Cost.** A signer's directory without `--node` gets a warning. The exit status is unchanged.
