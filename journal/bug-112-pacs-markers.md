# Bug 112: messages marked as a test or a copy were paid

Found by an independent test of the bank-side leads (model-labelled). `TEST-01`, `FDW_TEST`, `CpyDplct` outside `AppHdr`, no `SttlmInf`, and two different `InstdAgt` were all paid.

**Cause.** Only dots separated words, only `AppHdr` was searched, and a transaction's agent silently overrode the group's.

**Fix.** Markers count anywhere in the envelope, except in a related message's header. Any non-letter separates words, also in the codes of `PmtTpInf`. A missing `SttlmInf` and two agents refuse new payments.

**Test.** `TestRefuseMarkersInAnyEnvelope`. The 46 public samples are still read.

**Cost.** Two test fixtures lacked `SttlmInf`, which the schema requires, and got it.
