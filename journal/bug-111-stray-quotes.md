# Bug 111: two stray quotes dropped the payments between them

Found by an independent test of payment files and reports (model-labelled). Two of four payments were paid, with exit status 0.

**Cause.** They form one valid cell of several lines, in a column that is ignored.

**Fix.** A cell of several lines is refused if it has a delimited UETR, or in a mapping file an identifier and a number.

**Test.** `TestRefuseRowsBetweenStrayQuotes`.

**Cost.** A note of several lines cannot list a UETR between delimiters.

**Alternatives and mistakes.** Checking only the cell's later lines is not enough. With the note in the first column, the lost row is in its first line, and in a middle column one UETR gets the next row's amount.
