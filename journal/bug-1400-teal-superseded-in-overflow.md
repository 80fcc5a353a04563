# 1400: teal acknowledged a superseded transfer during an overflow

**Found by** an independent test of the nodes (model-labelled). While a reorg had returned more than `--pool-transfers`, a transfer that was `rejected` and final got `pending` when it was submitted again.

**Cause.** A submission took any record of the log for a transfer that waits for the queues. Superseded ones stay there too.

**Fix.** It asks the code of the status query, so the two answers cannot differ.

**Test.** `TestSupersededTransferIsNotAcknowledgedDuringAnOverflow` failed without the fix. In the script teal answers `pool_full` 72 times and `wrong_previous_hash` 1,060 times, and never `pending`.

**Cost.** During an overflow, a submission costs what a status query does. That scans the log only for a sender with a superseded transfer. It was not timed.
