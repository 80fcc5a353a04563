# Bug 565: complete CSV files were refused as ambiguous

Found by an independent test of the files' later fixes (model-labelled). Three forms were refused: aligned amounts, `Invoice 12,100.50,4700`, and `Salary January 2027;2500;4700`.

**Cause.** Since bug 542, a space after the delimiter and a description that ends in a number are signs of a split description.

**Fix, in part.** Padding of two spaces is no sign if the amount has decimals and the later number has none.

**Test.** `TestReadAlignedAmounts`. `TestReadAmbiguousRowAfterCorrection` checks the two cures that the error names.

**Still open.** The other two forms equal `Rent 1,250.00,1250` and `Invoices 4713;4714;1250`, whose amount is 1250. Any rule that accepts them pays those wrongly, so they stay refused, as does an amount aligned by a single space. `TestReadOrdinaryFilesThatLookFaulty` has the two forms as expected failures.

**Cost.** A split description with two spaces before a decimal number, in a row with a whole amount and no last cell, is read as an aligned amount.

**Why no reader can fix it.** The columns are a description, `amount` and `invoice`. The faulty exporter neither quotes nor writes an empty last cell.

| Rows | Correct file | Faulty file |
|---|---|---|
| `Invoice 12,100.50,4700` and `Invoice 13,260.00,4700` | 100.50 and 260.00 | Instalments of 4700.00 on `Invoice 12,100.50` and `Invoice 13,260.00` |
| `Salary 2027;2500;4700` and `Salary 2027;2600;4700` | 2500.00 and 2600.00 | 4700.00 each, for `Salary 2027;2500` and `Salary 2027;2600`: a year and a staff number |

The correct files are the likelier ones, but a refusal costs a pair of quotes and a wrong payment is final.
