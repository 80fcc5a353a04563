# Bug 708: an issue that seemed refused took effect beside its replacement

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** In a partition, an issue was drafted after an unfinalized operation. The other side refused it with `wrong_operation_nonce`, a new draft got the lower nonce, and both were finalized.

**Cause.** A draft took its nonce from the head, which a reorg can lower. The refusal also read as final.

**Fix.** Without `--nonce`, an issue or a redemption is drafted only on a finalized nonce. A refusal says that an earlier submission can still take effect, and names the nonce for a replacement.

**Test.** `TestSupplyChangeIsNotDraftedAfterAnUnfinalizedOperation` and `TestRefusalDoesNotSayThatAnEarlierSubmissionFailed` failed before. The script now stops at the refused draft.

**Cost.** Such a draft waits up to two slots for the previous operation, and then fails.
