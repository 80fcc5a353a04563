# 1144: a settled payment in a gap was reported as rejected

Found by an independent test of the outbox (model-labelled).

Once the ledger had ignored one transfer with its UETR as a duplicate, lookups and repetitions gave `uetr_conflict`.

**Cause.** `findKnown` made up a conflict for a decision that it had not read.

**Fix.** Such a UETR gives `history_unavailable`, and is not signed again. See [the comparison](outbox-decisions.md).

**Test.** `TestDuplicateOfADecisionInAnAcceptedGapHasNoResult`, and the last phase of `TestEveryEntryPointGivesOneFinalAnswer`.
