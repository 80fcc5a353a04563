# Bug 563: two regular rows let a split description be paid

Found by an independent test of the files' later fixes (model-labelled). After two ordinary rows, `Invoices 4713,4714,12.50` paid 4714.00 and `Instalment of loan, 9000.00,12.50` paid 9000.00.

**Cause.** The fixes of bugs 541 and 542 let two regular rows outweigh a sign of a split description. They show that the last column has numbers, but not that another row is complete.

**Fix.** A row with a sign is always refused, which removes one rating. The error names the likeliest split, and a cure that a spreadsheet can apply: make the description the last column.

**Test.** `TestRefuseSplitDescriptionAmongRegularRows`.

**Cost.** A complete row with a sign, such as `Flat 3,100,4710`, is refused among regular rows too (bug 565). `TestRefuseAnotherCellAsTheAmount` had expected its payment. A split without a sign remains undetected (bug 542).
