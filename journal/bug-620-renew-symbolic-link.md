# Bug 620: `credential renew` replaced a symbolic link

**Found by** code reading in an independent test of the operator's tools (model-labelled).

**How it showed.** The link became a regular file, and its target kept the old expiry.

**Cause.** An atomic write renames over the path that it is given.

**Fix.** `durable.UpdateFile` writes the target. Credentials, tokens, operation files and the edits of `node.yaml` and `signer.yaml` use it. `durable.WriteFile` still follows no link, because its callers have not read the file.

**Test.** `TestRenewWritesTheTargetOfASymbolicLink`, which failed before the fix. The first attempt also followed a link named `*.token.next`, whose target nothing had validated; `TestSuccessorTokenOverwritesNoLinkTarget` shows that.

**Cost.** The target's directory must be writable.
