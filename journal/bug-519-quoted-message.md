# Bug 519: a pacs.008 inside a rejection or beside its cancellation was paid

Found by an independent test of the bank's programs (model-labelled). A camt.025, a transmission report and a camt.008 each led to a settled transfer.

**Cause.** Another message was recognized only by three element names.

**Fix.** The envelope may have no ISO 20022 namespace except those of headers and of the payment, no delivery report, and no enclosing element whose name marks a quotation.

**Test.** `TestRefuseMessageThatAnotherOneQuotesOrAccompanies`.

**Cost.** None known. A proprietary report with neutral element names still looks like an envelope.
