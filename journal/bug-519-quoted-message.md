# Bug 519: a pacs.008 inside a rejection or beside its cancellation was paid

Found by an independent test of the bank's programs (model-labelled). A camt.025, a transmission report and a camt.008 each led to a settled transfer.

**Cause.** Another message was recognized only by three element names.

**Fix.** The envelope may have no ISO 20022 namespace except those of headers and of the payment, no delivery report, and only known envelopes around the message. A first version refused by name, and an independent test of the files' fixes (model-labelled) paid a message in `PaymentReturn`.

**Test.** `TestRefuseMessageThatAnotherOneQuotesOrAccompanies`, `TestReadOnlyKnownEnvelopes`.

**Cost.** A bank with its own envelope must extract the `Document`. The list was not checked against the schemes' schemas. A rejection that is stated only within a header or an attribute of a known envelope is not recognized.

`TestRefuseFaultyFilesThatLookOrdinary` has the remaining case, as an expected failure.
