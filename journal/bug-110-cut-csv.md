# Bug 110: a CSV file that was cut in its last cell paid a shorter amount

Found by an independent test of the bank-side leads (model-labelled). `1234.50`, cut to `12`, paid 12.00.

**Cause.** A last line without a line end is valid CSV.

**Fix.** Such a row is refused if more text could change an amount, an account, a currency, a date or an unknown column, or if one of those is missing.

**Test.** `TestRefuseEveryCutOfLastRow` tries every prefix of nine rows. `TestReadCompleteRowWithoutLineEnd` has the rows that must pass.

**Cost.** An integer amount at the very end needs a line end, which `TestFileReportsRejections` now has.

**Alternatives and mistakes.** Two decimals do not always show that an amount is whole: between semicolons, `1.23` can be the start of `1.234,50`.

The first fix still paid a cut `1.23` after an earlier `2.000.000` or after mixed separators, and a cut amount after `EUR` and an em space. `TestRefuseAmountCutAtThousandsSeparator` has these. Between commas, `1.23` is still read as whole if no earlier amount has a separator.

`TestRefuseFaultyFilesThatLookOrdinary` has the remaining case, as an expected failure.

**Why no reader can fix it.** `uetr,sender,recipient,amount`, a line end and `UETR,1,2,1.23` is a complete RFC 4180 file that pays 1.23. It is also the start of a file that pays `1.234.567`. Refusing it means refusing ordinary files whose exporter writes no last line end.
