# Bug 565: complete CSV files were refused as ambiguous

Found by an independent test of the files' later fixes (model-labelled). `Invoice 12,100.50,4700` and `Salary 2027;2500;4700` were refused unless the file was edited.

**Cause.** A description that ends in a digit, or a space after a delimiter, counted as a sign of a split. An exemption for aligned amounts then paid some split rows.

**Fix.** The signs and the exemption are deleted (bug 109). These rows do have a second reading, so they need a total, which now lets them pass unchanged.

**Tests.** `TestSecondReadingNeedsQuotesOrTotal` fails on 4fd8e116. `TestReadAlignedAmounts` has the aligned form.
