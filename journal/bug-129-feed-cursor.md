# Bug 129: `feed --cursor-file` skipped payments after a power loss

Found by an independent test of payment files and reports (model-labelled). The cursor was past 20 lines that the output file lacked.

**Cause.** The cursor was fsynced, and the output only flushed.

**Fix.** Output that is a regular file is fsynced before the cursor moves.

**Test.** `TestFeedCursorWaitsForFsyncOfOutput`.

**Cost.** One more fsync for each page with transfers. A pipe gives no acknowledgement, so its reader must store the cursor itself.
