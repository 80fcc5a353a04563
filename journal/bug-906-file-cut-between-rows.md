# Bug 906: a file that was cut between two rows was paid in part and reported as done

**Cause.** A prefix of whole rows is a valid CSV file, and nothing stated how much the file should have or had paid.

**Fix.** `--expected-count` and `--expected-total` refuse another count or sum. Unlike other refusals, this applies to known payments too, or a rerun of the cut file would report it as done. An empty value, as from an unset shell variable, is an error. Every output has the count and total of the settled payments.

| Format | Choice | Rejected |
|---|---|---|
| Text, JSON | The first line or fields | |
| pacs.002 | `AddtlInf` of the group, before the transactions | `NbOfTxsPerSts`: `DtldCtrlSum` has 18 digits, so a report could fail after paying, and one more `ACSC` misleads a program that counts them |
| CSV | Two last columns | A first or last row, which a program that reads the results takes for the header or for a payment |

**Limit.** Without the options the rows are still paid, because the file cannot show the cut. Importing the whole file pays the rest.

**Tests.** `TestCheckExpectedCountAndTotalInEveryFormat` and `TestPacs002StartsWithPaidCountAndTotal` fail on 4fd8e116. `TestImportOfFileCutBetweenRows` and `TestFileParametersLiftRefusals` cover the command and the gateway.

**After 0.4.0.** The file itself can carry the protection: [a total above the header](bug-1323-total-row-and-cut.md) survives the cut.
