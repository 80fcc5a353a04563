# 1500: a split total above the header confirmed the misreading

Found by an independent test of the changed readers (model-labelled). `Count,Total` and `2,3,500.00` above the rows `1,200.00` and `2,300.00` paid 3.00 for 3,500.00. The fix of [1246](bug-1246-conditions-above-header.md) had caused it.

**Cause.** A total below its label was never joined with the next cell, and one beside it was joined from the right. So the total was misread as the rows were, and matched their sum.

**Fix.** A total is joined from the left, and confirms no ambiguous row if an unquoted comma may be part of it. A `Total` row has the same rule.

**Test.** `TestSplitTitleTotalConfirmsNoAmount` fails without the fix.

**Cost.** `Total,3500,2` confirms nothing until it has quotes or decimals. [The times](csv-row-rule.md#corrections) include this change.
