# Bug 722: a clock that was briefly behind shortened heron's retention

Found by checking heron for a bug of another client (model-labelled). Go tests reproduced it; it was not shown on a running network.

**How it showed.** With a retention period of 16 slots, heron deleted blocks less than 16 slots after it had finalized them, if its clock was behind during one finalization.

**Cause.** The stored time of a finalization was the clock's slot, with only the finalized block's slot as a lower bound. It also replaced the right time of the same epoch's earlier blocks.

**Fix.** The head's slot and the replaced time are lower bounds too.

**Tests.** `TestClockThatIsBehindDuringALateProofDoesNotShortenRetention` and `TestClockThatIsBehindDuringOneImportDoesNotShortenRetention` failed without the fix. Their first versions passed, because an earlier epoch's right time holds back all later ones.

**Cost.** A time from a clock that was ahead now stays for its epoch, so those blocks expire with the next epoch's.

**What remains.** If the clock is behind for every finalization of an epoch while the node catches up, the wait counts from the head's slot at that time. `TestClockThatIsBehindDuringACatchUpDoesNotShortenRetention` is an expected failure: with a clock 20 slots behind, blocks are deleted in the slot of its correction instead of 16 slots later. Its control with a correct clock passes.

No fix was built. The monotonic clock would reveal a correction while the node runs. One while it is stopped leaves the same store and clock as ordinary downtime, after which NODE-STORE-5 forbids starting the wait again. The peers' clock could be a lower bound in both cases, but the syncer computes it under its own lock, and a peer could then influence the stored times.
