# Bug 543: ordinary messages were refused

Found by an independent test of the files' fixes (model-labelled). `CpyInd` with `false` counted as a copy, `TESTAMENT` as a test, and `TillTm` 23:59:59Z as ambiguous in Berlin.

**Cause.** The rules ignored the indicator's value, matched any prefix, and read the end of a day as 00:59.

**Fix.** The value counts, and ordinary words are exempt. An exemption for deadlines of 23:59 caused bug 566 and was undone, so that refusal remains: `TestReadOrdinaryFilesThatLookFaulty` has it as an expected failure.

**Test.** `TestReadValuesThatResembleMarkers`.

**Cost.** Matching whole words only would pay `TESTPAYMENT`, so the exempt words are a list. A mapping file still needs its last line end, since a cut one pays another member.

**Why no reader can fix it.** In Berlin, take `IntrBkSttlmDt` 2026-03-10 and `TillTm` `23:59:59Z`, imported at noon. A sender that means the end of the UTC day writes these bytes, and the payment is due. So does one that converts a limit of 00:59:59 local time to UTC, and then the limit has passed. `CreDtTm` does not decide: both can create the message on the day before, as in the test, and a message can be created after its limit. Paying and expiring are both final, so it is refused.
