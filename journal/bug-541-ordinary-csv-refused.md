# Bug 541: well-formed CSV files were refused as ambiguous

Found by an independent test of the files' fixes (model-labelled). `Bob,100,4711` under `name,amount,invoice` was refused alone and accepted beside a second row, and a correct `Total` row did not help.

**Cause.** Other rows counted as evidence, and the file's total did not.

**Fix.** The rule of bug 109. The row has a second reading in any file, and a total lets it pass unchanged. `Bob,100.50,EUR,4711` has none: the name could absorb the currency only if the row omitted that column, which is not a description.

**Tests.** `TestSecondReadingNeedsQuotesOrTotal`, `TestReadNumberAfterCurrencyOrDate`.
