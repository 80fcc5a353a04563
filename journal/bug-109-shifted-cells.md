# Bug 109: an unquoted comma changed the amount and the accounts

Found by an independent test of payment files (model-labelled). Under `name,amount,note`, `Rent,2027,1250` paid 2027.00 where 1250.00 for `Rent,2027` was meant.

**Cause.** A correct exporter and one that neither quotes nor writes an empty last cell can write the same bytes. Three earlier fixes rated the likelihood of a split, from signs in the row and from other rows. Each paid some faulty file and refused some correct one (bugs 541, 542, 565).

**Fix.** One rule. `csv_readings.go` enumerates the assignments of a row's cells to the columns, and any that gives another account or amount refuses a new payment. A total excludes those that change the sum. The ratings are deleted.

| Question | Choice |
|---|---|
| Which values count in a second reading | Those that the reader accepts, so the account `10.00` too. An amount counts with either decimal separator, since a faulty row may violate `--decimal-separator` |
| An omitted description before the amount | It counts in a short row, as before. Counting only last cells would have reopened a wrong payment |
| A `Total` row with a second reading | It confirms nothing: `12,50` is misread as 12 in the row and in its total |
| Errors that cancel | A total is void if the sum is the same when all uncertain rows take their second reading, as with `A,1.50,2.50` and `B,2.50,1.50`. Checking every subset is a subset sum, and a large correct file is likely to have one, so that no total would help. A subset that cancels exactly stays undetected |
| A wide row of numbers | Adjacent descriptions are one field, and the search stops after 20,000 steps with a refusal that quotes lift |

**Mistakes.** The first version let a name absorb a valid currency, which brought back bug 541. It also read the cells `EUR` and `1` as the amount 0.10.

**Tests.** `TestSecondReadingNeedsQuotesOrTotal` and `TestTotalExcludesOnlyReadingsThatChangeTheSum` fail on 4fd8e116. `TestVerdictEqualsEnumerationOfReadings` compares 3,489 valid seeded rows with a brute-force enumeration that has its own number parser: 3,093 are paid, 315 need a total and 81 need quotes. Its rows have no currency or date column. 142 re-saved forms of two CSV files and a message give the same results as on 4fd8e116.

**Cost.** `Bob,100.50,4711` needs quotes or a total. The times below are those of a command that reads 300,000 rows and stops at a wrong total, in three alternate runs on a busy machine, so they are only indicative. Five rows take 0.01 to 0.03 s in both versions.

| Last columns | 4fd8e116 | New |
|---|---|---|
| `amount` | 0.66 to 0.81 s | 0.86 to 1.03 s |
| `name,amount,note` | 1.17 to 1.26 s | 1.07 to 1.22 s |
| `name,amount,invoice`, every row ambiguous | 1.67 to 1.85 s | 1.64 to 1.66 s |

**After 0.4.0.** [One rule](csv-row-rule.md) has replaced the search. Errors that cancel in a subset stay undetected, and `TestRefuseSplitRowsWhoseErrorsCancel` is their expected failure.
