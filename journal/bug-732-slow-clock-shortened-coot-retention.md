# Bug 732: a clock that was briefly behind shortened coot's retention

Found by a search for another client's bug in coot (model-labelled).

**How it showed.** A node first started with `--retain-epochs` while its clock was 60 slots behind. It pruned one slot after the clock's correction, with a retention of 24 slots. With the fix it took 29.

**Cause.** The time of finalization was stored from the wrong clock, and the correction counted as elapsed time.

**Fix.** At each change of the chain, coot compares the system clock with the monotonic one, and adds a forward step to the stored times.

**Test.** `TestClockThatWasBehindDoesNotShortenRetention` failed before the fix, for a first start and for a finalization. A trial of the second on running nodes failed in its set-up: the node did not finalize with the slow clock.

**Cost.** A wrong forward step delays pruning by about one retention period.

## A correction at a restart

**How it showed.** A correction while the node is stopped looked like downtime, which counts toward the retention. A running node got a retention of 32 slots while its clock was 24 slots behind, and was restarted with the right time. It pruned after 16 slots; with the second fix, after 40.

**Fix.** A time of finalization is the later of the node's clock and `peer_clock_ms`. A node that depends on peers stores none until it has had a live peer since its start. The next stored time then covers the earlier blocks.

**Test.** The three cases of `TestSlowClockThatIsCorrectedAtARestartDoesNotShortenRetention` fail without the fix. `TestPruningNeedsNeitherPeersNorCorrectPeerClocks` checks that pruning goes on. Two trials on running nodes showed nothing: in one the node passed the gap by checkpoint sync, and in the other its finalized slot already gave the right time.

**Cost.** Pruning is late by the time without a first peer, or while the peers' median clock is ahead.

**Options that were not tried.** A stored boot time would not survive a reboot. Not counting downtime would start the wait again at each restart, which NODE-STORE-5 forbids. Requiring clocks from more than a third of the stake would stop pruning on a node with few peers. Moving stored times when the peers' clock rises would let one lying peer restart every block's wait.

**What remains (open).** If the peers' median clock is as slow as the node's, or the node depends on no peer, nothing tells the correction from downtime. `TestClockCorrectionAtARestartDoesNotShortenRetention` is the expected failure, on a chain without peers.
