# 1123: statements booked the claims of instant payments

Found by an independent test of instant payments (model-labelled). A test of the messages found it too, as 1245. Each instant payment added an entry of 0.00.

**Cause.** Statements, `/v1/incoming` and `today` each had their own test for a claim.

**Fix.** `sdk.IsBooking` is the only one: a settled transfer above 0. `VisitBalanceChanges` and `/v1/incoming` call it.

**Test.** `TestEveryReportHasTheSameBookings` failed before, and also showed other transfers of 0 in `/v1/incoming` and camt.054. The script passes.

**Cost.** No report lists a transfer of 0 any more; `feed` does.
