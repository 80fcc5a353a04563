# Bug 820: a clock that was behind during a catch-up shortened teal's retention (open)

**Found by** checking teal for bugs 722 and 732 (model-labelled). Go tests reproduced it; it was not shown on a running network.

**How it showed.** With a retention period of 16 slots, a node finalized 39 blocks while its clock was 30 slots behind. It pruned them in the slot of the clock's correction, with or without a restart.

**Cause.** Once an epoch, teal stores the time of its finalizations: the latest of its clock, its peers' clock, its head and its finalized horizon. With a correct peer connected, that was right, and this case passed before the fix. If the peers had disconnected by then, or were as slow, the correction counted as elapsed time.

**Fix.**
- A node that is not ready stores no time until a peer with stake is connected. That needs no new stored data, and so also covers a correction at a restart.
- Before it prunes, the node compares the system clock with the monotonic one, and adds a forward step of more than an epoch to the stored times.

**Tests.** `TestSlowClockDuringACatchUpDoesNotShortenRetention` failed without the first change, and `TestClockCorrectionWhileRunningDoesNotShortenRetention` without the second. Both also check that the blocks are pruned later. Four older tests ran a syncing node without peers, and now give it one.

**Cost.** Pruning is later: by the time without peers for the last epoch's finalizations, and by up to a retention period after a wrong forward step or a suspension of the machine.

**What remains.** The node's clock and the median of its peers' clocks are both behind, and the node is stopped at the correction or within an epoch after it. Its store and clock are then the same as after real downtime, for which NODE-STORE-5 forbids starting the wait again. `TestCorrectionOfAllClocksAtARestartDoesNotShortenRetention` is the expected failure.

An independent test of the fix (model-labelled) showed the remainder with only one member's clocks slow, behind a partition: teal pruned after 19 of 32 slots, in 4 of 4 runs. It accepts any staked peer as a witness, including its own member's.
