# 1502: an ordinary mapping stopped the gateway

Found by an independent test of the changed readers (model-labelled). A mapping with 100 numbered rows, a three-digit cost center after the account, an omitted empty `status` or U+000B in a name was an error. A paid file no longer reported its results, and a gateway did not start. The fixes of [1250](bug-1250-short-row-hides-condition.md), [1251](bug-1251-split-account-index.md) and 1324 had caused it.

**Cause.** The row rule was an error in a mapping, on the wrong guess that a mapping has no results to report. It also refused more than its reasons required.

**Fix.**

- An ambiguous row restricts only the payments that use its identifier.
- No value extends over a cell that has its row's number. In a payment file that caused [1565](bug-1565-row-number-hides-split.md), and was undone.
- If no row of a mapping is short, numbers in columns that are named for numbers are no second reading.
- A row may omit an empty last currency, date or status, unless a description before it could be that value or the line end is missing.
- Only a zero byte marks a damaged file. Spreadsheets write U+000B for a line break.

**Limit.** `BIC,1,200` under `identifier,account,cost center` has the same bytes for account 1 with a cost center and for account 1,200 without one. It is read as the former, as in 0.4.0 (`TestRefuseSplitAccountBeforeAColumnOfNumbers`, an expected failure). Evidence from other rows was rejected on paper: with three-digit cost centers, every row is ambiguous. `12.50,Rent` under `amount,note,status` stays refused, because it has the form of `12.50,HOLD`.

**Tests.** `TestSpreadsheetMappingIsReadAsWritten`, `TestAmbiguousMappingRowRestrictsOnlyItsPayments`, `TestRowMayOmitAnEmptyLastCondition` and the extended `TestSpreadsheetRowsNeedNoTotal` fail without the fix.

**Cost.** An ambiguous row shows at its first use instead of at the start. [The times](csv-row-rule.md#corrections) include this change.
