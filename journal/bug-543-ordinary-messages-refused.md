# Bug 543: ordinary messages were refused

Found by an independent test of the files' fixes (model-labelled). `CpyInd` with `false` counted as a copy, `TESTAMENT` as a test, and `TillTm` 23:59:59Z as ambiguous in Berlin.

**Cause.** The rules ignored the indicator's value, matched any prefix, and read the end of a day as 00:59.

**Fix.** The value counts, and ordinary words are exempt. An exemption for deadlines of 23:59 caused bug 566 and was undone, so that refusal remains: `TestReadOrdinaryFilesThatLookFaulty` has it as an expected failure.

**Test.** `TestReadValuesThatResembleMarkers`. The ambiguous time in `TestTimesApplyOnTheLocalSettlementDate` is now 23:58:59Z.

**Cost.** Matching whole words only would pay `TESTPAYMENT`, so the exempt words are a list. A mapping file still needs its last line end, since a cut one pays another member.
