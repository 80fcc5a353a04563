# 1244: an instant payment for a later processing date was paid at once

Found by an independent test of payment files (model-labelled). A `BizPrcgDt` 30 days ahead got `ACSC`, although the same file was refused.

**Cause.** The instant reader allowed every date, and restored the check for one element.

**Fix.** [The reader](one-message-reader.md) has one date check as a parameter. For an instant payment, every date must be within a day of its start.

**Tests.** `TestEveryEntryPointRefusesEveryMutation` and `TestBeneficiaryRefusesWhatAPayerRefuses` fail on fc491c25. [The shared entry](one-message-reader.md#cost) has the cost.
