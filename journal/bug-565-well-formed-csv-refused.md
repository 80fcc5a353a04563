# Bug 565: complete CSV files were refused as ambiguous

Found by an independent test of the files' later fixes (model-labelled). Three forms were refused: aligned amounts, `Invoice 12,100.50,4700`, and `Salary January 2027;2500;4700`.

**Cause.** Since bug 542, a space after the delimiter and a description that ends in a number are signs of a split description.

**Fix, in part.** Padding of two spaces is no sign if the amount has decimals and the later number has none.

**Test.** `TestReadAlignedAmounts`. `TestReadAmbiguousRowAfterCorrection` checks the two cures that the error names.

**Still open.** The other two forms equal `Rent 1,250.00,1250` and `Invoices 4713;4714;1250`, whose amount is 1250. Any rule that accepts them pays those wrongly, so they stay refused, as does an amount aligned by a single space. `TestReadOrdinaryFilesThatLookFaulty` has the two forms as expected failures.

**Cost.** A split description with two spaces before a decimal number, in a row with a whole amount and no last cell, is read as an aligned amount.
