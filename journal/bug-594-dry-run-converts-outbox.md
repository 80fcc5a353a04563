# Bug 594: a dry run converted the outbox of a running 0.2.0 gateway

**Found by** an independent test of the bank tools (model-labelled). After `transfer import --dry-run` on its file, that gateway answered 503 and did not start again.

**Cause.** Only `transfer status` and `receipt get` set `IsQueryOnly`.

**Fix.** A dry run sets it too, if the file exists.

**Test.** `TestDryRunLeavesFormat2OutboxUnchanged`.

**Cost.** A dry run copies a file of format 2 to `$TMPDIR`.

**Removed since.** `IsQueryOnly` and its test only kept a program of 0.2.0 running beside a newer one. Every command now converts the file, and the upgrade steps say to stop earlier programs first.
