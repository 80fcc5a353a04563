# 1701: a currency beside a total depended on its cell

Found by an independent test of the changed readers (model-labelled). It is the rest of 1584. On a network in EUR, a file was paid below `Total;12,50;US$`, `HK$`, `US-Dollar` and `usd`, with `$;12,50` below `Total;`, and with `12,50;USD` below `Total;Unit`. 0.4.0 checks no title.

**Cause.** Three rules judged a currency: the amount's parser in the total's cell, a narrower pattern for the next cell, and a search in remarks. Cells beside a value below its label were mostly not read. A label such as `Total US$` was unknown, so its sum was not checked either.

**Fix.** `splitCurrencies` recognises a currency, and `checkTitleCurrencies` judges it, whether it ends the label, shares the total's cell or has its own. Below a row of labels, the cells beside the total count unless they are under a label that is checked.

**Test.** `TestCellBoundaryNeverChangesTheVerdictOnATotalsCurrency` tries 20 layouts with 31 currency texts, three totals, three delimiters and four networks. Without the fix, 7,036 cases were paid wrongly and 560 refused wrongly. The script passes, and 183 variants of three correct files have the same verdicts as before.

**Cost.** A neighbouring cell that only looks like a currency is refused, as `12,50;Sterling` is below `Total;Bank`. So is a shared symbol or name in its own cell beside the right code, as in `Total CAD;12.50;$`. The error names the remedy.

**Limits.** Names are a list, so `Baht` remains free text. A `-` in its own cell is read as an empty cell, not as a sign. After a `Currency` label only the first value counts, as in `Currency;Euro;USD`.
