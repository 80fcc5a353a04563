# 335: heron answered 404 for a finalized state that it does not keep

Found by an independent test of the clients' agreement and the API (model-labelled).

**How it showed.** After a checkpoint sync and its backfill, a state before the anchor got 404, which says that the slot has no block.

**Cause.** Every state that was not kept got `not_found`.

**Fix.** The state of a canonical block before the finalized one gets 410.

**Test.** `TestFinalizedStateThatIsNotKeptIsGone` and `join/state_before_anchor` failed before.

**Cost.** None.
