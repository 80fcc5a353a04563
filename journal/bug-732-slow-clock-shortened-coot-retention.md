# Bug 732: a clock that was briefly behind shortened coot's retention

Found by a search for another client's bug in coot (model-labelled).

**How it showed.** A node first started with `--retain-epochs` while its clock was 60 slots behind. It pruned one slot after the clock's correction, with a retention of 24 slots. With the fix it took 29.

**Cause.** The time of finalization was stored from the wrong clock, and the correction counted as elapsed time.

**Fix.** At each change of the chain, coot compares the system clock with the monotonic one, and adds a forward step to the stored times.

**Test.** `TestClockThatWasBehindDoesNotShortenRetention` failed before the fix, for a first start and for a finalization. A trial of the second on running nodes failed in its set-up: the node did not finalize with the slow clock.

**Cost.** A wrong forward step delays pruning by about one retention period.

**What remains.** If the node stops before the first change of the chain after the correction, the step looks like downtime, which counts toward the retention. So does a correction while it is stopped. `TestClockCorrectionAtARestartDoesNotShortenRetention` is the expected failure: 41 blocks are pruned with no elapsed time since their finalization.

The store and the clock are then the same as after real downtime. Two changes were considered and not tried. A stored boot time would be new stored data, and would not survive a reboot. Not counting downtime would start the latest blocks' wait again at each restart, which NODE-STORE-5 forbids.
