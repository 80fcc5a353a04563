# Bug 541: well-formed CSV files were refused as ambiguous

Found by an independent test of the files' fixes (model-labelled). `Bob,100.50,EUR,4711` was read as a name with two commas.

**Cause.** Only the first column after the amount could exempt a file, and validated columns did not count.

**Fix.** Each shift is rated on its own. A valid currency or date excludes it, and an amount with decimals before an integer is read as written if no row is short.

**Test.** `TestReadNumbersAfterTheAmount`.

**Cost.** An unquoted `Lease,12.05` before the amount 1250 pays 12.05 if every row omits as many cells as it splits: it equals an ordinary row. A single row `Bob,100,4711` is still refused, as is `12,50` with `--decimal-separator point`.

`TestRefuseFaultyFilesThatLookOrdinary` has the wrong payment and `TestReadOrdinaryFilesThatLookFaulty` the refused single row, as expected failures.

**Why no reader can fix it.** Under `description,amount,invoice`, `Bob,100,4711` is a correct file that pays 100.00 for invoice 4711. It is also a faulty one, without quotes or an invoice cell, that means 4711.00 for `Bob,100`. The file has no other row to compare, so accepting the first pays the second wrongly. The entry of bug 109 has the pair for `Lease,12.05,1250`.
