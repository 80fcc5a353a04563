# Bug 741: a clock that was briefly behind shortened teal's retention

Found by an independent test of the core (model-labelled).

**How it showed.** With `--retain-epochs`, history was pruned too soon after it became final.

**Cause.** Once an epoch, teal stored its clock slot as the time of finalization. When the clock was corrected, that time was long ago.

**Fix.** At first it stored the latest of its clock, the peers' clock, the head's slot and the finalized horizon, which left [bug 820](bug-820-teal-slow-clock-shortened-retention.md). Pruning now follows finalized progress and reads no clock (NODE-STORE-5).

**Test.** `TestRetentionFollowsFinalizedProgressWhateverTheClock`. The finder's script was lost, and was not rerun.
