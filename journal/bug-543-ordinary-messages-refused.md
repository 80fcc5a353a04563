# Bug 543: ordinary messages were refused

Found by an independent test of the files' fixes (model-labelled). `CpyInd` with `false` counted as a copy, `TESTAMENT` as a test, and `TillTm` 23:59:59Z was ambiguous in Berlin.

**Cause.** The rules ignored the indicator's value and matched any prefix. The time is the end of the UTC day or 00:59:59 local time, and nothing in the message decides.

**Fix.** The value counts, and ordinary words are exempt. `--settlement-time-zone` decides the time (bug 646). An earlier exemption for deadlines of 23:59 paid late messages (bug 566).

**Tests.** `TestReadValuesThatResembleMarkers`, `TestDeadlineFollowsSettlementTimeZone`.
