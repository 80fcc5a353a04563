# Bug 132: a daily statement omitted or repeated an hour

Found by an independent test of payment files and reports (model-labelled). In the Azores and Beirut, on the day when the clocks skip midnight.

**Cause.** The missing 00:00 became 23:00 or 01:00, and adding a day carried that hour on.

**Fix.** Both ends are the first instant of a local date, found by bisection.

**Test.** `TestDayPeriodFollowsClockChangeAtMidnight`, for a year in six zones.

**Cost.** None.
