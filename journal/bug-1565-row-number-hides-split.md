# 1565: a part of an amount passed for the row's number

Found by an independent test of the changed readers (model-labelled). Under `amount,No.`, an unquoted `5,000.00` without a row number was paid as 5.00. The fix of 1502 had caused it; 0.4.0 refuses the file.

**Cause.** No value could extend over a cell that had its row's number, and `000.00` is 0.

**Fix.** Payment files no longer have that exception. Accepting only plain integers was rejected, because `5,1` in the first row would still be paid as 5.00. Mappings keep it.

**Test.** `TestUnquotedFileIsRefusedOrPaidAsMeant` fails without the fix. `TestRowMayOmitAnEmptyLastCondition` had required that `12,1` is paid, and now requires its refusal.

**Cost.** `12,1` under `amount,No.` and `Bob,100.50,1` under `name,amount,No.` need quotes or a total, as in 0.4.0.
