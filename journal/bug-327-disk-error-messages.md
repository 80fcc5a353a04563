# Bug 327: a disk error gave a panic or a wrong message

Found by an independent test of the stores (model-labelled).

**How it showed.** heron panics at a failed directory fsync, and teal reports a full disk as a missing block.

## heron

Pebble panics at a failed fsync of its directory. heron now gives it a file system in which a failed fsync ends the process with one line. `TestFailedFsyncOfTheIndexDirectoryCallsFatal` failed without that. `heron_directory_fsync_panic.py` and its control pass.

## teal

After a failed write teal tried to revert the block that it had not stored, and reported that error. It now returns the first one. Test: `TestImportReportsTheCauseOfAFailedWrite`, seen failing with the fix taken out. The scripts and their controls pass.
