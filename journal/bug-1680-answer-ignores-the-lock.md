# 1680: an answer allowed a segment that its lock refuses

**Found by** a review of [the polls](view-change-model.md) by a reader who had not written them (model-labelled), and confirmed by the model check. It was in no release.

**How it showed.** An initial segment can have a parent without that parent's certificate, when the builder's wait has passed. Signers that have locked on the parent refuse it. Their answers allowed it all the same, so the backup selected it in every round and never signed its view change, and the slot was lost. In the model, four honest signers split with one attempt. It was not seen on a running network.

**Cause.** POLL-SELECT-1 tested the lock only of an answer whose vote was for another block than the parent. Within a slot a child always has its parent's certificate, but an initial segment need not.

**Fix.** The lock is tested unless the vote is for the segment itself (`protection.IsAllowedByAnswer`). It adds no frame and no wait.

**Tests.** `TestSegmentWithoutItsParentsCertificateIsNotSelected` failed without the fix. `spec/model` calls the same function, and has the old rule as the mutation `vote_for_parent_ignores_lock`.
