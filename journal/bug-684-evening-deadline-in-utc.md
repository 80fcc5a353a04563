# Bug 684: west of UTC, an evening deadline in UTC was refused for most of the day

Found by an independent test of the bank's tools (model-labelled). In Los Angeles, `RjctTm` 01:00:00Z, meant as that evening, was refused in a message created before the UTC date ended. The only remedy was to edit the message.

**Cause.** The bytes do not say whether the settlement date is local or in UTC, and the bank could not say it either.

**Fix.** `--settlement-time-zone America/Los_Angeles` pays it unchanged (bug 646).

**Test.** `TestDeadlineFollowsSettlementTimeZone`.
