# Bug 139: after a power loss, a truncated outbox dropped payments without an error

Found by an independent test of the bank's stored data (model-labelled). The header had `synced_length=512` after 300 acknowledged payments, so a cut passed for an interrupted write.

**Cause.** The header was written after the fsync, and became durable only with the next one. `Backup` copied it.

**Fix.** A second fsync stores the header before any caller is answered. A backup's header covers every frame that it has.

**Test.** `TestTruncationAfterPowerLossIsDamage`, `TestTruncatedBackupOfUnsyncedFramesIsDamage`. The script was run with `--own-nodes 1`, the former default.

**Cost.** Two fsyncs in place of one for each group of new payments. The latency was not measured.

**Alternatives and mistakes.** Changing only `Backup` and `Open` would pass the script, but leave a file that is damaged before its next opening.
