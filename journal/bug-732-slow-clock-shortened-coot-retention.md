# Bug 732: a clock that was briefly behind shortened coot's retention

Found by a search for another client's bug in coot (model-labelled). Fixed, together with 722, 820, 860 and 902.

**How it showed.** A node first started with `--retain-epochs` while its clock was 60 slots behind. It pruned one slot after the clock's correction, with a retention of 24 slots.

**Cause.** coot stored the time at which each block became final, and pruned by the clock. A correction counted as elapsed time.

**Two fixes that were not enough.** The first added each forward step of the clock to the stored times, and missed a correction while the node was stopped. The second stored the later of the node's clock and its peers'. It left open the node without peers, and peers whose clocks were as slow as its own.

**Fix.** Retention reads no clock (NODE-STORE-5). One row marks each epoch that has a finality proof, and the limit counts those rows back from the latest. The first start of a new release derives the rows from the stored records, and deletes the times.

**Tests.** `TestClockCorrectionDoesNotShortenRetention` fails if the limit is computed from the clock. `TestPruningResumesAfterTheClockWasAhead` and `TestCheckpointSyncOverTheEndOfAStallBackfillsTheStall` cover a clock that was ahead and a stall. `TestStoresOfEveryReleaseOpenWhole` opens pruned stores with times. The tests of the two earlier fixes went with their mechanism.

**Cost.** Nothing is pruned while finality stalls.
