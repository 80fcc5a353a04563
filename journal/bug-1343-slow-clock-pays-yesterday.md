# 1343: a slow clock paid yesterday's file

Found by an independent test with wrong clocks (model-labelled). Just after midnight, an import whose clock was two hours slow paid a file with yesterday's date.

**Cause.** Only the clock decided what today is.

**Fix.** Today is never before the day of the latest finalized block. The gateway takes that block from its outbox. The command asks its nodes for their proofs, once, and only if the file has a date.

**Limit.** A command that no node answers has only its clock. A fast clock still pays tomorrow's file, or before `FrTm`: a proof shows only that a time has passed, so that clock looks like a stalled network.

**Test.** `TestTodayIsNotBeforeTheFinalizedBlock` fails without the comparison.

**Cost.** A dated file costs the command one more request to each of up to five nodes. A dry run of one dated row on a devnet with 1 s slots took 0.90 to 1.10 s, against 0.92 to 1.14 s, in four alternate runs that mostly wait for a slot.
