# Bug 726: a submission to heron kept all its predecessors in memory

Found by reading heron's code for bug 725 (model-labelled). A Go test reproduced it; it was not shown on a running network.

**How it showed.** One transfer that followed 40,000 unfinalized ones, none of them held by the node, raised the live heap by 12.4 MiB. That count grows with a stall, against NODE-MEMORY-1.

**Cause.** The node collected, verified and logged all missing predecessors (HOLD-5) at once. They formed one log record, which indexing and recovery also read whole.

**Fix.** A first pass finds the first missing nonce. A second logs 1,024 transfers at a time, by ascending nonce. The order matters: the search ends at a held transfer, so a crash must leave no gap below one. The log's format and the single fsync before the answer are unchanged. The same submission raises the live heap by 0.5 MiB.

**Tests.** `TestSubmissionMemoryDoesNotGrowWithItsPredecessors` failed without the fix. `TestResubmissionAfterACrashBetweenAppendsHoldsEveryPredecessor` fails if the records are written in descending order.

**Cost.** Each missing predecessor is read twice. In three alternating runs on a busy machine, that submission took 0.57 to 0.71 s instead of 0.45 to 0.59 s.

**What remains.** Imports wait for that whole time, as before. The lookup caches about 400 bytes for each block that it reads. `stall-flat-memory.yaml` was not run again, so it is not known whether this caused that run's peak (bug 404).
