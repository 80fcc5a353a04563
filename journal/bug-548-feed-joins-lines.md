# Bug 548: after a full disk, a transfer was on no valid line of the feed

Found by an independent test of the files' fixes (model-labelled). The repeated line was appended to the partial one.

**Cause.** Nothing ended the partial line.

**Fix.** At its start, `feed` adds a line end to an output file that lacks one.

**Test.** `TestTerminatePartialLineOfAppendedOutput`.

**Cost.** The partial line stays, and an unreadable file gets an empty line in each run. Truncating after the failed write would not cover a crash, and could remove another writer's text.
