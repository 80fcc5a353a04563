# Bug 135: a full disk at the end of an import lost queued payments

Found by an independent test of the bank's stored data (model-labelled). An import exited 0 while the disk filled. `transfer resume` then found none of 1,000 queued payments, or neither the outbox nor a new backup opened.

**Cause.** `Close` had cancelled the context first, so the later write error was dropped, and `closeFile` published the offset of a snapshot that was never written whole.

**Fix.** A failure of the file is recorded apart from the context. `Close` then publishes nothing, logs it and returns it. `Open` and `Backup` check the snapshot that the header names, and replay from the first frame if it is incomplete, which repairs existing files.

**Test.** `TestCloseDuringFailedSnapshotKeepsTheQueue`, and `TestHeaderThatNamesIncompleteSnapshotIsRepaired` with eight positions of the failed write. The script was run with `--own-nodes 1`, the former default. With the imports run by the released program, all six of its broken files opened, and their queued payments settled.

**Cost.** One full replay of an affected file.

**A file that 0.2.0 went on using.** A second independent test made one more payment with the old program. The snapshot then looks complete, and `transfer resume` exited 0 without the 1,000 payments. Their first frames are still in the file, so `ListDropped` reads all of it, and returns each payment that has no record and is not queued. `transfer resume` lists them and fails; a gateway logs an error. A flag in a spare byte of the header ends the scans once one finds nothing. `TestDroppedPaymentsAreListedUntilTheyAreEnqueuedAgain` shows it. That test's script expects them to be sent, so a copy was run that requires exactly those UETRs in the list, and an empty list after they were sent again.

**Alternatives and mistakes.** Starting from the previous snapshot looked cheaper. But a snapshot has no count of its queue, so an interrupted one that other frames follow looks complete. Replaying every old file whole was rejected too: it could revive payments that the bank has since made in another way.
