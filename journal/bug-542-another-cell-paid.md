# Bug 542: another cell was paid as the amount

Found by an independent test of the files' fixes (model-labelled). Two rows `Rent,2027,1250` under `name,amount,note` paid 2027.00 twice. Stray quotes in a short row paid the invoice number.

**Cause.** Suspect rows counted as evidence for each other, and stray quotes were considered only after the last required column.

**Fix.** The rule of bug 109, in which no row is evidence for another. A short row is still read again without a cell's quotes.

**Tests.** `TestSecondReadingNeedsQuotesOrTotal` fails on 4fd8e116. `TestRefuseAnotherCellAsTheAmount` has the stray quotes.
