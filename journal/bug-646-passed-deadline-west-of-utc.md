# Bug 646: west of UTC, a deadline that had passed as written settled

**Found by** an independent test of the bank's side (model-labelled). In New York, `RjctTm` 03:00:00+00:00 with today's date settled at 11:12 UTC, because it was read as 22:00 local time.

**Cause.** Only a deadline that had passed in the bank's calendar alone counted as ambiguous.

**Fix.** So does one that has passed in UTC's calendar alone, unless `CreDtTm` is after the end of the settlement date in UTC. A sender with UTC dates does not create a message for a past date, so only the bank's calendar remains. If one does, for example by renewing `CreDtTm` in a stale message, it needs `TZ=UTC`.

**Test.** `TestRefuseDeadlineThatHasPassedTodayInUTC` and `TestRefuseEveningDeadlineThatCanHaveAUTCDate` failed before. The messages of `TestTimesApplyOnTheLocalSettlementDate` are now created at the time of the import, as in the script of bug 113.

**Cost.** West of UTC, an evening deadline that is written in UTC is refused in a message that was created before the UTC date ended (bug 684). The local offset cures it.

**What remains.** A stale message with a renewed `CreDtTm` still settles, until the local date ends. Its bytes equal those of a correct evening message with a local date, so only refusing both would stop it. `TestRefusePassedUTCDeadlineWithARenewedCreationTime` is the expected failure.

**Mistakes.** The first fix tested the time of the import, not that of the creation, so a stale message settled once the UTC date had ended. A fully symmetric rule would undo bug 113: at 22:30 in New York, a new message with a deadline one minute ahead, written in UTC, must settle.
