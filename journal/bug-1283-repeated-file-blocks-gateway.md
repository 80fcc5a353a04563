# 1283: a repeated file blocked its gateway

Found by an independent overload test (model-labelled).

While a paid file of 900,000 rows was posted again, other payments waited 11 s, and the health check failed.

**Cause.** Admission and delivery each read every row's record in one command of the loop.

**Fix.** A final result never changes, so both first read the final rows in chunks of 1,024, one command each. Only the other rows need the one command that stores all or none. A chunk whose first and last rows have no record is skipped, so a new file is not looked up twice. A file of paid rows between new ones at just those indices, or with a conflict in every chunk, still takes one command.

**Test.** `TestRepeatedBatchDoesNotBlockOtherCalls`.
