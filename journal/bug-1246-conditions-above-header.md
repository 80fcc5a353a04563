# 1246: a currency, date, status or total above the header was ignored

Found by an independent test of payment files (model-labelled). Files that started with `Currency;USD`, a later `Value date`, `Status;CANCELLED` or a wrong `Total` were paid in EUR at once.

**Cause.** Title lines were searched only for UETRs.

**Fix.** `csv_titles.go` pairs each text above the header with the rest of its cell, the next cell or the cell below, and checks known labels like columns. A violation restricts every payment. It is no error, so that a file which 0.4.0 paid still reports its results. Refusing every title with two cells was rejected: `Payment run;4711` is what spreadsheets have.

**Mistakes.** The first version took the next label for a value in a title of two rows, and needed 7 s for 3 MB of titles. They now have at most 64 KiB.

**Limit.** Free text and unknown labels are still skipped.

**Test.** `TestCheckTitleLinesLikeColumns` fails on fc491c25.

**Cost.** `Date` with the day of an earlier export needs `--ignore-column Date`. [The times](csv-row-rule.md#cost) include this check.
