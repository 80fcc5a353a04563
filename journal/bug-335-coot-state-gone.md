# 335: coot answered 404 for a finalized slot's state

**Found by** a regression test of earlier bugs (model-labelled).

**How it showed.** After a checkpoint sync, a state before the anchor got 404.

**Cause.** Every state that was not kept got 404.

**Fix.** A slot or position up to the finalized block's gets 410, unless it is known to have no block.

**Test.** `TestStateThatIsNoLongerKeptIsGone` and `join/state_before_anchor`, which failed before.

**Cost.** None.
