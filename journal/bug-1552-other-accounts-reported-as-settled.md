# 1552: a message for other accounts was called settled or `unverified`

Found by an independent test of the outbox's fixes (model-labelled). The fix of 1120 caused it. It is partly fixed.

The mapping was unchanged. A paid transaction came again with another `InstdAgt` in its group header, and got `ACSC` although that account got nothing. After a `PUT` with an expiry, a message with its UETR and other accounts was `unverified`. 0.4.0 answered 409 to both.

**Cause.** Other accounts were taken for an edit of the mapping whenever the details could be the same. But no digest covers the group header, and a time limit is no sign of details.

**Fix.** A transfer with a time limit and provably no claim was sent without details, so other accounts are a conflict. Otherwise they are `unverified` at best, and never settled.

| Option for the same details with other accounts | Result |
|---|---|
| A conflict, as in 0.4.0 | It denies a settled payment after a mapping edit (1120), and the bank may pay again |
| Add the header to the digest | Every paid file would conflict with itself, and two releases would derive different claims |
| `ACSC` unless an account comes from the header | It was first thought right. But the paid message may have had the header agent that its repetition lacks, and no record shows that. It is safe only if the transaction itself has `InstgAgt` and `InstdAgt`, which is not built |
| `unverified` | Adopted. It deletes the comparison of members, and the beneficiary's use of other accounts |

**Open.** Another agent in the header is `unverified` instead of a conflict, because the record and the message are the same as after a mapping edit. After a mapping edit, a settled message is `unverified` instead of `ACSC`.

**Tests.** `TestOtherDetailsAreAConflictAtEveryEntryPoint`, `TestMessageWithoutItsHeaderAgentIsNeverSettled` and `TestMessageForAnotherAccountIsNeverSettled`. `TestOtherAgentInTheGroupHeaderIsAConflict` and `TestSettledMessageStaysSettledAfterAMappingEdit` are the expected failures. `TestSettledMessageIsNotDeniedAfterAMappingEdit` expected `ACSC` before, and is weaker now.
