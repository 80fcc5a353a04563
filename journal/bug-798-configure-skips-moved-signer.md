# Bug 798: `member configure` did not check a moved signer's file (open)

**Found by** an independent test of the latest fixes (model-labelled).

**How it showed.** A file in `signers/` kept a revoked node key without a warning.

**Cause.** The check covers only `nodes/`, and the fix of bug 783 added that directory.

No fix was tried.
