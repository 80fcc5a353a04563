# Bug 345: an export needed a writable `datadir`

**Found by** an independent test of the signer (model-labelled).

**How it showed.** On a file system that had become read-only, `slashing-protection export` failed, so the lock could not be moved. The signer's own error named `record.new`.

**Cause.** The export opened the record for writing and fsynced it. A new record stayed open under its temporary name.

**Fix.** `store.OpenReadOnly` takes the same lock and only reads. A new record is opened again under its own name.

**Test.** `TestExportOpensNothingInDatadirForWriting`, which failed before the fix.

**Cost.** None.

**Rejected, and what remains.** The `lock` file must exist on a read-only disk. It does wherever a signer has run.
