# Bug 534: heron panicked when a rename failed at start-up

Found by an independent test of the stores' fixes (model-labelled).

**How it showed.** With an injected ENOSPC, heron exited with status 2 in 9 of 10 starts.

## heron

Pebble's `Open` starts background jobs before it creates its log and its options file. If one of those steps fails, it frees what the jobs still use. The file system that heron gives Pebble ended the process only at a failed fsync, or a failed write of the log or manifest. It now does so at every failed creation, reuse, write, close and rename, before Pebble sees the error. `TestFailedWriteWhileOpeningTheIndexCallsFatal` failed without the fix. `heron_panics_at_start.py` gives status 1 in 10 of its 20 starts and no panic, and its control passes. The fix has no cost in normal operation.
