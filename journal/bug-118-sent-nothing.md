# Bug 118: "this run sent nothing" for payments that then settled

Found by an independent test of the outbox and the gateway (model-labelled). On a full disk an import failed with that text, and its 1,000 payments settled with the next unrelated one.

**Cause.** The complete frames of a failed write stayed in the file, and the commands printed one text for every error of `Enqueue`.

**Fix.** A failed transaction is truncated. That can fail too, and so can an fsync, so every error during storing has `ErrPossiblyQueued`, and the commands say that the payments may settle.

**Test.** `TestFailedWriteQueuesNothing`, `TestPaymentsOfFailedFsyncAreWrittenAgain`.

**Cost.** None.
