# Bug 130: an empty or mistyped outbox passed for one without payments

Found by an independent test of the bank-side leads (model-labelled). `transfer resume` printed `payments 0` and exited 0.

**Cause.** The file was created empty and got its header afterwards, so 0 bytes had to mean new.

**Fix.** A new file is written under a temporary name and then linked, and 0 bytes are damage. `transfer resume` needs an existing `--outbox`.

**Test.** `TestTruncationAfterPowerLossIsDamage`. `TestResumeRefusesMissingOutbox` was added after the fix. The script was run with `--own-nodes 1`, the former default.

**Cost.** An outbox cannot be prepared with `touch`, and creating one needs hard links. `send`, `import` and `gateway` still create a mistyped one, which reads the member's history first.
