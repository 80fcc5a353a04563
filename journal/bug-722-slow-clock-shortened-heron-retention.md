# Bug 722: a clock that was behind shortened heron's retention

Found by checking heron for a bug of another client (model-labelled).

**How it showed.** With a retention period of 24 slots, a node returned in slot 76 with a clock 28 slots behind, and finalized 24 blocks. The clock was corrected in slot 80, and the node began to delete them in slot 84.

**Cause.** heron stored the time of each finalization, and pruned by its age.

**Two fixes that were not enough.** The first bounded the stored time by the head's slot. The second also bounded it by the peers' clocks, delayed it until the node was ready, and raised it by the monotonic clock. A node still pruned early if its peers shared its error and the correction came while it was stopped: all that it could read was the same as after ordinary downtime.

**Fix.** The limit counts epochs that have a finalized record, and reads no clock (NODE-STORE-5). The stored times and all their corrections are deleted. The backfill uses the same limit and asks for a record of each epoch, which also fixes heron's part of bugs 860 and 902: a stall has no record, so it uses none of the retention period.

**Tests.** `TestRetentionIsTheSameWithAnyClockAndAcrossARestart`, `TestCheckpointSyncOverTheEndOfAStallBackfillsTheStall` and `TestBackfillEndsAtTheRetentionLimit` replace the tests of the clock's corrections.

**Cost.** A node keeps R + 1 complete epochs with finality and the current one, and everything during a stall. Computing the limit takes a seek for each retained epoch, so it is cached until a record changes it.
