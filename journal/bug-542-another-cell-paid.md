# Bug 542: another cell was paid as the amount

Found by an independent test of the files' fixes (model-labelled). Stray quotes in one row paid the invoice number, and `Rent Jan 1, 2027,1250` in two rows paid 2027.00 twice.

**Cause.** Stray quotes were considered only after the last required column. Suspect rows counted as evidence for each other.

**Fix.** A short row is read again without a cell's quotes. A row with a sign of a split description is refused (see bug 563).

**Test.** `TestRefuseAnotherCellAsTheAmount`.

**Cost.** A description that ends in a number, before a whole amount and a numeric column, needs quotes (bug 565). `Rent,2027,1250` has no sign, and remains undetected if another row has a number in the last column.

`TestRefuseFaultyFilesThatLookOrdinary` has the remaining case, as an expected failure.

**Why no reader can fix it.** Two rows `Rent,2027,1250` under `description,amount,note` are a correct file that pays 2027.00 twice, and a faulty one that means 1250.00 twice for `Rent,2027`. The entry of bug 109 has all the pairs.
