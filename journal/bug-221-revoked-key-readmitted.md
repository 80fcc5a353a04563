# Bug 221: the tools issued a credential for a revoked key

Found by an independent test of the operator's tools (model-labelled).

**How it showed.** `member configure`, and the advice of `doctor`, admit or pin a revoked node key again.

**Cause.** The chain revokes serials, and only the credential's file linked a serial to a key. A deleted file or a rotation broke that link, and `doctor` advised a new credential.

**Fix.** The serial is derived from the key (bug 220), and `issue`, `renew` and `member configure` share one check. Offline, `configure` writes no new `signer.yaml` for a running network. `doctor` advises replacing the key.

**Test.** `TestConfigureIssuesNothingForRevokedKey` and `TestOfflineConfigurePinsNoKeyOfARunningNetwork` failed before. Both scripts and their controls pass.

**Cost.** Writing a `signer.yaml` again needs `--node` or a bundle. The fix broke the upgrade from 0.1.0 (bug 526), and missed credentials that 0.2.0 had issued (bug 529).
