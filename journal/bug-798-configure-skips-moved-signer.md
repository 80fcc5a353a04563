# Bug 798: `member configure` did not check a moved signer's file

**Found by** an independent test of the latest fixes (model-labelled).

**How it showed.** A file in `signers/` kept a revoked node key without a warning.

**Cause.** The command read only `nodes/`, and the fix of bug 783 added that directory. So it also neither renewed nor checked that signer's credential.

**Fix.** It configures `signers/N` like a signer in `nodes/N`. `credential renew` and the backup already walk the whole directory.

**Test.** `TestConfigureChecksAMovedSigner` failed before.

**Cost.** An invalid `signer.yaml` there now fails the command.
