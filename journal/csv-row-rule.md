# One rule for ambiguous CSV rows

**Problem.** The reader searched for every valid assignment of a row's cells to its columns, and paid if it found no second one. So it paid each misreading that it had not foreseen: [1249](bug-1249-split-unpayable-amount.md), [1250](bug-1250-short-row-hides-condition.md) and [1251](bug-1251-split-account-index.md).

**The rule** (`csv_row_rule.go`, for payment files and mappings):

- A row is ambiguous if one value may extend over the next cells, and each later value then still has the *syntax* of its column.
- A short row may omit only its last cells. No description may look like the next required value, or have text before an empty condition.
- A total lifts a refusal only if each other reading has another magnitude.

## Options

| Option | Outcome |
|---|---|
| A review's rule: every cell, a last line end, and unquoted descriptions that start with a letter | Not built. It refuses what spreadsheets save, such as the invoice `4711`, and not every spreadsheet can be told to quote it |
| Ask of each column alone whether a later cell looks like its value | Rejected on paper. It refuses `1,200,100,Rent,4711`, in which no single shift fits both the recipient and the amount |
| **One shift for all later values, checked from right to left** | Chosen |
| Let a total lift only if all other readings are larger, or all smaller, so that no subset can cancel (bug 109) | Rejected on paper. `name,amount,invoice` has both signs in most correct files, which would have no remedy but moving a column |

The first version passed the test with a faulty exporter, but not the older enumeration of readings: it missed `,50` as an amount after an omitted name. It also refused the account `2` before the note `0`, whose second reading is the same account.

## Where two aims conflict

The same bytes can come from a spreadsheet and from a faulty exporter.

| Row | Decision |
|---|---|
| `12,4711` under `amount,note`, also `12,50 chairs` | It now needs a total. It has the form of `12,5600000001` and `12,50 kr` |
| `1,200,50.00,4711` under `sender,recipient,amount,invoice` | It now needs a total, because the sender may be 1,200 |
| A last `12.50` without a line end or an earlier amount with decimals | It now needs a line end or a total (bug 921) |
| An unmapped BIC or IBAN in a last description | It is not taken for a moved account. No total could lift that refusal |
| `Bob,100.50,3 chairs` under `name,amount,note` | It is paid. A moved amount has only a sign, a symbol or an ISO 4217 code |
| A row with every cell | It is taken to omit only last cells, as before. Otherwise `4711,12` under `invoice,amount` would be ambiguous |
| A valid currency or date in its own column, after the amount | No description extends over it, as before |

## Tests

`TestFaultyRowIsRefusedOrReadAsMeant` has 60,000 payment rows and 3,000 mapping rows of an exporter that quotes nothing, and fails on fc491c25. `TestSpreadsheetRowsNeedNoTotal` has 2,000 files with minimal quotes, and passes on both versions. `TestVerdictEqualsEnumerationOfReadings` forbids every wrong payment, and requires the exact verdict for each row, with and without a total. Of 275 re-saved forms of four files, the first version newly refused the four with a control character in a description.

## Cost

The 489 lines of the search and its checks became 357. With 110 lines for [titles](bug-1246-conditions-above-header.md), the helpers for numbers and the check for control characters, the package grew from 4,289 lines to 4,347.

CPU time of a program that only reads the file, in three alternate runs on two cores of a shared machine:

| Last columns | Rows | fc491c25 | New |
|---|---|---|---|
| `name,amount,note,invoice` | 3 | 9 to 10 ms | 7 to 10 ms |
| `amount` | 300,000 | 1.63 to 1.69 s | 1.51 to 1.57 s |
| `name,amount,note` | 300,000 | 2.11 to 2.52 s | 1.39 to 1.80 s |
| `name,amount,invoice`, every row ambiguous | 300,000 | 3.13 to 3.49 s | 2.53 to 3.03 s |

## Corrections

An independent test (model-labelled) then found [1500](bug-1500-split-title-total.md) to [1507](bug-1507-return-chain.md), five of them caused by this rule and [the message reader](one-message-reader.md). The property tests had generated no titles, no correct mappings and no short spreadsheet rows. Now they do.

The first version also exempted 2,263 of the 3,489 valid rows of `TestVerdictEqualsEnumerationOfReadings` from its check for wrong refusals. Its oracle now enumerates the unpayable readings too, and none is exempt. For an omitted inner cell it has its own form of the rule above, which refuses some rows that have no complete second reading.

| Mutant of the reader | Rows that fail |
|---|---|
| Refuses every short row | 733 |
| Refuses no short row for an omitted inner cell | 181 |
| Disregards amounts with too many decimals | 6 |
| Takes the first second reading, even if a total excludes it | 2 |

The corrections added 213 lines to the package's 4,608, more than half of them for titles. CPU time of the readers as a library, in three alternate runs on two cores of a shared machine:

| Input | Before | After |
|---|---|---|
| Two rows below three titles, mean of 2,000 | 123 to 156 µs | 88 to 164 µs |
| 300,000 rows | 1.48 to 1.71 s | 1.31 to 1.71 s |
| A mapping of 300,000 rows | 0.83 to 1.07 s | 0.90 to 1.01 s |
| An ISO-8859-1 pacs.008 with 20,000 transactions | 0.52 to 0.73 s | 0.67 to 0.68 s |
| A return, mean of 5,000 | 55 to 77 µs | 60 to 74 µs |

The slowest of 22 hostile titles of 60 KB took 146 ms of elapsed time.

## Second corrections

A further independent test (model-labelled) found [1560](bug-1560-split-total-with-remark.md), [1563](bug-1563-title-condition-dropped.md), [1564](bug-1564-latin2-name-as-utf8.md), [1565](bug-1565-row-number-hides-split.md), [1568](bug-1568-unknown-label-as-value.md) and [1569](bug-1569-text-column-as-numbers.md). The faulty exporter of the tests had written neither totals nor row numbers. `TestUnquotedFileIsRefusedOrPaidAsMeant` now writes both.

CPU time of the readers as a library, in three alternate runs on a shared machine:

| Input | Before | After |
|---|---|---|
| Two rows below three titles, mean of 2,000 | 140 to 154 µs | 146 to 167 µs |
| 200,000 rows under `amount,No.` | 0.97 to 1.06 s | 1.32 to 1.83 s |
| A mapping of 200,000 rows with a cost center | 1.68 to 1.83 s | 1.74 to 1.88 s |
| An ISO-8859-1 pacs.008 with one transaction, mean of 2,000 | 116 to 134 µs | 114 to 146 µs |

Numbered rows are slower because their number no longer ends the search. They took 1.88 to 2.27 s until `isAmountAffix` skipped its pattern for an empty text.

## Third corrections

[1585](bug-1585-total-confirms-two-split-accounts.md) showed that one split value is enough to find a row ambiguous, but not to know what a total excludes.

| Option | Outcome |
|---|---|
| No total lifts any ambiguity | Not built. A spreadsheet saves `Bob,1234.50,4711` with every cell and cannot quote it, so a numeric invoice would have no remedy. 0.4.0 pays it with a total |
| A total lifts only rows with every cell | No fix: the row of 1585 has as many cells as its header |
| A total lifts no reading that moves an account | Not built. It refuses the spreadsheet's `1,200,50.00,4711` |
| **Form every reading, with any number of split values** | Chosen. For each column and shift, it keeps one reading with the written amount and one with another. That is the oracle's definition, without the two special cases for a second split |
| **A title's total lifts no split** | Chosen too. It had a part in 1500, 1560 and 1585, and no release has it. Such a file needs `--expected-total`, as with 0.4.0 |

More split accounts and amounts in the two faulty exporters did not make a test fail: the coincidence is too rare there. Rows of only `1`, `2`, `200` and `1.00` did. The first version of the search took `,12 High Street` for an amount, which `TestSpreadsheetRowsNeedNoTotal` caught. 167 re-saved forms of three files, two of them with numeric invoices and an expected total, have the same verdicts before and after.

CPU time of a program that only reads the file, in three alternate runs on a shared, heavily loaded machine:

| Last columns | Rows | Before | After |
|---|---|---|---|
| `name,amount,invoice` | 3 | 8 to 10 ms | 9 to 10 ms |
| `amount` | 200,000 | 0.64 to 0.74 s | 0.64 to 0.72 s |
| `name,amount,note` | 200,000 | 0.70 to 0.82 s | 0.67 to 0.73 s |
| `name,amount,invoice`, every row ambiguous | 200,000 | 1.12 to 1.31 s | 1.34 to 1.82 s |
| `amount,note` with `12,3 chairs`, every row ambiguous | 200,000 | 1.07 to 1.13 s | 1.35 to 1.43 s |
