# Bug 542: another cell was paid as the amount

Found by an independent test of the files' fixes (model-labelled). Stray quotes in one row paid the invoice number, and `Rent Jan 1, 2027,1250` in two rows paid 2027.00 twice.

**Cause.** Stray quotes were considered only after the last required column. Suspect rows counted as evidence for each other.

**Fix.** A short row is read again without a cell's quotes. A row with a sign of a split description is no evidence.

**Test.** `TestRefuseAnotherCellAsTheAmount`.

**Cost.** A file in which nearly every description ends in a number, before a whole amount and a numeric column, needs quotes or decimals. `Rent,2027,1250` in every row has no sign and remains undetected.

`TestRefuseFaultyFilesThatLookOrdinary` has the remaining case, as an expected failure.
