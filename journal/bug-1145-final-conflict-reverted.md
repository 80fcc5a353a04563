# 1145: a final conflict was taken back, and its file never ended

Found by an independent test of the outbox (model-labelled).

A row stood for another outbox's pending transfer when a third outbox decided its UETR.

**Cause.** The removed entry stayed attached to that transfer, whose inclusion reset its stage.

**Fix.** `removeEntry` detaches every transfer but the deciding one, and `setStage` asserts that a final entry never changes. See [the comparison](outbox-decisions.md).

**Test.** `TestFinalConflictOutlastsTheInclusionOfAnAttachedTransfer`.
