# 1243: a pacs.004 that was a test, a copy or misspelt was paid

Found by an independent test of payment files (model-labelled). Returns were paid with `TstInd`, `CpyDplct`, another payment's `OrgnlUetr`, or a second transaction in `TxInfo`.

**Cause.** Returns had a reader of their own, with a subset of the checks.

**Fix.** [One reader](one-message-reader.md) checks both messages. The known children of `TxInf` were compared with the type of pacs.004.001.13 in the library prowide-iso20022, and have `AgrdRate` in addition. Those of its group header were not checked against a schema.

**Test.** `TestEveryEntryPointRefusesEveryMutation` fails on fc491c25. [The shared entry](one-message-reader.md#cost) has the cost.
