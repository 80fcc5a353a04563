# Bug 743: teal died of SIGBUS when it started on a full disk

Found by an independent test of the core (model-labelled).

**How it showed.** On ext4 with 1 KiB blocks and a few KiB free, the start ended with status 2 and a goroutine dump.

**Cause.** The SQLite driver sets the journal mode before the locking mode. For an existing database, SQLite therefore mapped a sparse file for the log's index, which an exclusive connection does not need.

**Fix.** teal sets the journal mode itself, afterwards.

**Test.** `TestDatabaseHasAWriteAheadLogAndNoSharedMemoryFile` failed without the fix. The finder's script counted 3 such crashes before, and none after.

**Cost.** The log's index is on the heap.
