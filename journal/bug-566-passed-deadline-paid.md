# Bug 566: a payment settled after a deadline of 23:59:59Z

Found by an independent test of the files' later fixes (model-labelled). In Tokyo, `RjctTm` 23:59:59Z is 08:59:59 on the settlement date, and the payment settled after that.

**Cause.** The fix of bug 543 read every deadline of 23:59 as the end of the date in its own offset.

**Fix.** That exemption is removed. A deadline that has passed in one of its readings is refused as ambiguous.

**Test.** `TestRefuseEndOfDayDeadlineThatMayHavePassed`.

**Cost.** 23:59:59Z is refused in Berlin again; write the local offset, or import with `TZ=UTC`. Two tests had expected its payment. `TestReadOrdinaryFilesThatLookFaulty` now has it as an expected failure.
