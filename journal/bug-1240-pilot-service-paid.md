# 1240: a SWIFT pilot message was paid

Found by an independent test of payment files (model-labelled). An Alliance Access envelope with the `Service` `swift.finplus!pc` settled.

**Cause.** The envelope's service took any text, and only `BizSvc` was searched for a test.

**Fix.** `checkNetworkService` examines every element that names a service, for the suffixes `!p` and `!x` and for the words of a test or an advice. No option overrides it. It restricts the payments and refuses a match, so a file that 0.4.0 paid still reports its results.

**Tests.** `TestEveryEntryPointRefusesEveryMutation` and `TestBeneficiaryRefusesWhatAPayerRefuses` fail on fc491c25. [The shared entry](one-message-reader.md#cost) has the cost.
