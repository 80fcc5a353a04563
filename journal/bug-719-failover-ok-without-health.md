# Bug 719: `doctor` passed the failover of a signer that it could not ask

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** Without `metrics-port`, and with one of three nodes stopped, `failover` was ok.

**Cause.** The fix of bug 712 missed this second path that reads only `signer.yaml`.

**Fix.** Both give one warning.

**Test.** `TestFailoverDoesNotPassWithoutAHealthEndpoint` failed before.

**Cost.** None. Devnets, whose signers have no such port, get no warning.
