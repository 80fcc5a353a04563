# 1560: a split total before a remark confirmed the misreading

Found by an independent test of the changed readers (model-labelled). `Total,17,50 (2 payments)` above the rows `12,30` and `5,20` paid 17.00 for 17.50. It is the rest of [1500](bug-1500-split-title-total.md); 0.4.0 refuses the file.

**Cause.** A total counted as split only if it formed a number with the whole next cell, which a later digit prevented.

**Fix.** A total confirms nothing if, in the line as written, an unquoted comma and a digit follow a number that a comma can continue. What comes after that digit no longer matters.

**Test.** `TestUnquotedFileIsRefusedOrPaidAsMeant` writes 6,000 files with split amounts, totals, remarks and omitted row numbers, and fails without the fix. It also showed the mistake in a `Total` row below the payments, and before a stray quote. Both have the same rule now.

**Cost.** `Total,3500,2 of 3` confirms nothing until it has quotes or decimals.
