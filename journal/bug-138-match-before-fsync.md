# Bug 138: a repeated match said `settled` before its fsync

Found by an independent test of the bank's stored data (model-labelled). After a power loss, the same transfer matched for a second creditor.

**Cause.** The repetition found the first request's unsynced record, had nothing to write, and so did not wait.

**Fix.** Every successful `BindDigests` waits for an fsync.

**Test.** `TestRepeatedBindDigestsWaitsForFsync`.

**Cost.** A repeated match takes as long as the first.
