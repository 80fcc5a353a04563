# Bug 820: a clock that was behind during a catch-up shortened teal's retention

**Found by** checking teal for bugs 722 and 732 (model-labelled). Go tests reproduced it; it was not shown on a running network.

**How it showed.** With a retention period of 16 slots, a node finalized 39 blocks while its clock was 30 slots behind. It pruned them in the slot of the clock's correction, with or without a restart.

**Cause.** Once an epoch, teal stores the time of its finalizations: the latest of its clock, its peers' clock, its head and its finalized horizon. With a correct peer connected, that was right, and this case passed before the fix. If the peers had disconnected by then, or were as slow, the correction counted as elapsed time.

**Two fixes that were not enough.** The first stored no time until a staked peer was connected. The second added a forward step of the system clock to the stored times. A node still pruned early if its clock and its peers' were behind and it was stopped at the correction: its store and clock were then the same as after real downtime. An independent test (model-labelled) showed that with only one member's clocks slow, behind a partition: teal pruned after 19 of 32 slots, in 4 of 4 runs.

**Fix.** The limit counts epochs that have a finalized record, and reads no clock (NODE-STORE-5).

**Test.** `TestRetentionFollowsFinalizedProgressWhateverTheClock`, and the conformance case `sync/retention_after_stall`.
