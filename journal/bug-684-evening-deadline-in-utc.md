# Bug 684: west of UTC, an evening deadline in UTC is refused for most of the day

**Found by** an independent test of the bank's and the operator's tools (model-labelled). In Los Angeles, `RjctTm` 01:00:00Z, meant as 17:00, is refused as ambiguous in a message created before 16:00. **It is open.**

**Cause.** The fix of bug 646.

**Why no reader can fix it.** With the settlement date of 10 March, that time is 17:00 on 10 March for a sender with local dates, and 17:00 on 9 March for one with UTC dates. The bytes are the same. Accepting them pays the second sender's message after its deadline, so the refusal stays. Its error names the cure: write `17:00:00-08:00`.

**Rejected.** Accepting a deadline whose UTC reading is before `CreDtTm` undoes bug 646, where a message is created just after its deadline. A local offset in `CreDtTm` shows the sender's clock, but not the calendar of its settlement dates.

**Test.** `TestReadEveningDeadlineInUTCWithALocalDate` is the expected failure.
