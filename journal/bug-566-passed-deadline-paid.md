# Bug 566: a payment settled after a deadline of 23:59:59Z

Found by an independent test of the files' later fixes (model-labelled). In Tokyo, `RjctTm` 23:59:59Z is 08:59:59 on the settlement date, and the payment settled after that.

**Cause.** The fix of bug 543 read every deadline of 23:59 as the end of the date in its own offset.

**Fix.** That exemption is removed. Such a time now needs `--settlement-time-zone` (bug 646).

**Test.** `TestRefuseEndOfDayDeadlineThatMayHavePassed`.

**Cost.** In Berlin, 23:59:59Z needs that option too.
