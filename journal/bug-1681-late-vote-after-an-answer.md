# 1681: a late vote raised the lock after an answer

**Found by** a review of [the polls](view-change-model.md) by a reader who had not written them (model-labelled), and confirmed by the model check. It was in no release.

**How it showed.** A signer answered a poll, and then voted for a late segment of the previous slot. That raised its lock, so it refused the view change that its answer had allowed. In the model, two signers vote for the view change and two are locked, and the slot is lost. It was not seen on a running network.

**Cause.** Two changes met. The deadline for votes was removed, and a promise bound only votes of its own slot.

**Fix.** While it has promised an open attempt, a signer votes in an earlier slot only for an initial segment. Withholding those too would let a poll delay every block of a network whose delays exceed a slot, so a late initial segment remains an exception in spec/polls.md.

**Cost.** Such a late segment may be orphaned. 0.4.0 refused every vote for it.

**Tests.** `TestPromiseHoldsBackLateSegmentsOfThePreviousSlot` failed without the fix. `spec/model` has the old rule as the mutation `late_vote_ignores_promise`.
