# 1503: some conditions above the header were still ignored

Found by an independent test of the changed readers (model-labelled). EUR was paid below `AMOUNTS IN USD`, `Currency: USD (840)` and a cell with two labels. It is the rest of [1246](bug-1246-conditions-above-header.md).

**Cause.** A cell had at most one label, `in` was matched with its case, and a currency with a digit was skipped.

**Fix.** `csv_title_fields.go` splits a cell into its texts, and takes the currency codes and the remarks out of each before it looks for a label. The codes of a currency or a total must all be the network's.

**Test.** `TestTitlesRefuseExactlyTheContradictions` combines labels, values, layouts and delimiters in 4,000 titles, and requires the exact verdict for each. It fails without the fix.

**Cost.** [The times](csv-row-rule.md#corrections) include this change.
