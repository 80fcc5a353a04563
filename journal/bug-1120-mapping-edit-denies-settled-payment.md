# 1120: a settled instant payment was denied after an edit of the mapping

Found by an independent test of instant payments (model-labelled).

A BIC moved to another account. The stored message then got 409, "not paid", although the beneficiary had `ACSC`. A repeated file got 409 too.

**Cause.** The claim was sought under the current accounts, and other accounts counted as a difference.

**Fix.** Details are compared under the record's accounts, for files too. See [the comparison](outbox-decisions.md). The answer is `unverified`, and [not yet `ACSC`](bug-1552-other-accounts-reported-as-settled.md).

**Test.** `TestEveryEntryPointGivesOneFinalAnswer` with odd seeds, and `TestSettledMessageIsNotDeniedAfterAMappingEdit`.
