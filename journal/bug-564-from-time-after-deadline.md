# Bug 564: a FrTm of this morning moved to tomorrow

Found by an independent test of the files' later fixes (model-labelled). With `CreDtTm` in UTC and no `IntrBkSttlmDt`, `FrTm` 00:00:00+01:00 was refused until the next day, after its deadline.

**Cause.** The fix of bug 540 took the UTC of `CreDtTm` for a calendar of the sender, and silently chose the later reading of `FrTm`.

**Fix.** A `CreDtTm` in UTC names no zone. A `FrTm` that still has two readings is refused as ambiguous, as a deadline is, and the error asks for `IntrBkSttlmDt`.

**Test.** `TestTimesWithoutSettlementDateApplyOnTheCreationDate`. Three of its refusals now expect that error.

**Cost.** Such a message needs `IntrBkSttlmDt`, or waits for the later reading.

**Mistake.** A first version ignored the date written in `CreDtTm` too. It would have paid a message from a New York evening before its `FrTm` of the next morning.
