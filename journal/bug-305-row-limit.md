# Bug 305: line breaks passed the row limit

Found by an independent test of payment files and reports (model-labelled). A cell of 128 MiB of line feeds added over 500 MiB to a gateway.

**Cause.** Line ends were not counted.

**Fix.** They count within a record, and not between records.

**Test.** `TestRefuseRowsBetweenStrayQuotes`.

**Cost.** None.
