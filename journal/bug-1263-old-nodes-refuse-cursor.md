# 1263: an outbox could not catch up through nodes of 0.3.0

Found by an independent test of upgrades (model-labelled).

**Cause.** It asked their feed with a cursor that has the chain's id, which they refuse.

**Fix.** The first cursor has no id. The feed is only a hint there, and the pool has checked the node's chain.

**Test.** `TestOutboxCatchesUpThroughNodesWithoutBoundCursors` failed before. The script passes.

**Cost.** None.
