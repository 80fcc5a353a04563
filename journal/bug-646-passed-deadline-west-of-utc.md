# Bug 646: west of UTC, a deadline that had passed as written settled

**Found by** an independent test of the bank's side (model-labelled). In New York, `RjctTm` 03:00:00+00:00 with today's date settled at 11:12 UTC, because it was read as 22:00 local time.

**Cause.** Only a deadline that had passed in the bank's calendar alone counted as ambiguous.

**Fix.** So does one that has passed in UTC's calendar alone, while the settlement date is today in UTC.

**Test.** `TestRefuseDeadlineThatHasPassedTodayInUTC` failed before. `TestTimesApplyOnTheLocalSettlementDate` has 23:59:59Z again.

**Cost.** West of UTC, an evening deadline that is written in UTC is refused until the UTC date ends. The local offset cures it.

**Rejected, and what remains.** A fully symmetric rule would undo bug 113: at 22:30 in New York, a deadline one minute ahead, written in UTC, must settle. The date is then past in UTC, so the message is due only in the bank's calendar. A stale message that does mean the UTC date therefore settles in those hours, unless it is imported with `TZ=UTC`.

`TestReadEachMeaningOfEveningDeadlineInUTC` has an expected failure for that remainder, and one for the cost (bug 684).
