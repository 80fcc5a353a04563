# Bug 912: `--max-queued-payments` ignored a file's size

**Found by** a design review (model-labelled). With a limit of 5, a file of 500 rows was admitted.

**Cause.** The gateway compared only the queue's present length with the limit, before it called the outbox.

**Fix.** The outbox counts the new rows in the transaction that stores them (`Options.MaxQueuedCount`). A file that does not fit gets 429, and one that never can gets 413.

**Rejected.** Adding the file's length in the gateway would have counted known rows again, and let concurrent requests pass together. Its dry run also needed a current proof, so a full queue in a stall gave 503 in place of 429.

**Test.** `TestQueueLimitCountsTheRowsOfAFile` fails with the earlier comparison.
