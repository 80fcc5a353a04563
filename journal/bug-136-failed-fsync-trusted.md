# Bug 136: payments were lost after a failed fsync, a restart and a power loss

Found by an independent test of the bank's stored data (model-labelled). A restarted gateway acknowledged 200 repeated payments, and gave 404 for them after a power loss.

**Cause.** Linux marks pages clean after a failed writeback. The next process read them from the cache, and its own fsync skipped them.

**Fix.** `Open` writes everything after the synced length again before it reads it, and waits for an fsync of the file and its directory. A process that had the file open at the failure gets the error from its own fsync.

**Test.** `TestPaymentsOfFailedFsyncAreWrittenAgain`, on a model of the page cache. The script was run with `--own-nodes 1`, the former default.

**Cost.** Each `Open` rewrites the unsynced tail and makes three fsyncs. The directory must be readable.

**Alternatives and mistakes.** Replaying first and rewriting afterwards would be wrong: a page could be evicted in between.
