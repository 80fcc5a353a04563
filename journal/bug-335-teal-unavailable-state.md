# 335: teal answered 404 for a finalized state that it lacks

**Found by** a regression check (model-labelled), after a checkpoint sync.

**Cause.** Any state that was not stored gave 404, which for a slot means that it has no block.

**Fix.** A slot or position up to the finalized block's gives 410, for the state, its manifest and its chunks.

**Test.** `TestFinalizedStateThatIsNotKeptIsUnavailable` failed without the fix.

**Cost.** None.
