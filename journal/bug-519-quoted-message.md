# Bug 519: a pacs.008 inside a rejection or beside its cancellation was paid

Found by an independent test of the bank's programs (model-labelled). A camt.025, a transmission report and a camt.008 each led to a settled transfer.

**Cause.** Another message was recognized only by three element names.

**Fix.** The envelope may have no ISO 20022 namespace except those of headers and of the payment, no delivery report, and only known envelopes around the message. A first version refused by name, and an independent test of the files' fixes (model-labelled) paid a message in `PaymentReturn`.

**Test.** `TestRefuseMessageThatAnotherOneQuotesOrAccompanies`, `TestReadOnlyKnownEnvelopes`.

**Cost.** A bank with its own envelope must extract the `Document`. The list was not checked against the schemes' schemas.

**Within a header.** `<Header><Outcome>REJECTED</Outcome></Header>` in a known envelope was still paid, because a header's text and all attributes were discarded. Now a field whose whole value is a word for a rejection, or whose whole name is one for a status and whose value is not that of an order, refuses new payments: `TestRestrictEnvelopeWithReportStatus`. Matching parts of names or values would refuse `SignatureResult` and `Returned Goods Ltd`: `TestReadOrdinaryHeaders`.

**What no reader can decide.** `<Header><Type>R</Type></Header>` is a request in one bank's envelope and a rejection in another's. The bytes are the same, and a proprietary header has no public schema. It is paid, as is a rejection whose name and value are both outside the lists. Refusing it means refusing every proprietary header.
