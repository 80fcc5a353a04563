# 1554: a command of 0.4.0 cleared an outbox's policy mark

Found by an independent test of the outbox's fixes (model-labelled). It is the rest of 1322.

After `transfer status` of 0.4.0, the new `transfer resume` sent a queued payment that the gateway's policy forbade.

**Cause.** The mark was a spare byte of the header, which 0.4.0 writes again without it.

**Fix.** The mark is format version 5, which 0.4.0 refuses. So its commands cannot send from the file either.

**Test.** `TestFileWithAPolicyIsRefusedByEarlierPrograms`.

**Cost.** A gateway with a policy goes back to 0.4.0 only with an earlier backup of its outbox, or a new one. Other files keep version 4.
