# Bug 337: four ordinary forms of CSV were refused

Found by an independent test of payment files and reports (model-labelled). Concatenated quoted exports, a space after a quote, `Total` in a name column, and a wrapped header cell.

**Cause.** Each was outside what the reader handled.

**Fix.** A byte order mark is dropped at the start of any line, and spaces after a closing quote. The label may be in any cell of a row without a UETR or accounts. A header may span lines.

**Test.** `TestReadOrdinaryQuotedForms`.

**Cost.** None.

**Alternatives and mistakes.** A header of several lines could enclose payments, so it gets the check for stray quotes too.
