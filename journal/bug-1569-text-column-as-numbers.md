# 1569: a column of names counted as a column of numbers

Found by an independent test of the changed readers (model-labelled). In a mapping `identifier,account,member` whose other rows had `Alder` and `Cedar`, the row `BIC,1,200` paid account 1, as in 0.4.0.

**Cause.** The column's name alone decided that its numbers are no second reading.

**Fix.** If any row has text in that column, an ambiguous row with a number in it restricts its payments. The limit of 1502 remains for a column without text.

**Test.** `TestColumnWithTextIsNoColumnOfNumbers` fails without the fix.

**Cost.** A column that mixes `CC-12` and `200` needs quotes in such rows. [The times](csv-row-rule.md#second-corrections) include this change.
