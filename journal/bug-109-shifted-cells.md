# Bug 109: an unquoted comma changed the amount and the accounts

Found by an independent test of payment files and reports (model-labelled). `1,234.50` paid 1.00. `12,50,1,2` under `amount,sender,recipient,note` paid 12.00 from account 50.

**Cause.** The cell count was waived for an empty optional last column, and a short row with a shifted cell has the right count anyway.

**Fix.** The count is waived only if the last cell is validated and filled. Each valid row is then read again with neighbouring unquoted cells joined, and a short one with an inner cell missing. If that is a payment too, the row refuses the file, unless it is paid already.

**Test.** `TestRefuseShiftedCells`. 139 rewritten forms of three sample files give the same results as before.

**Cost.** An integer amount before a short number, such as `100,17` under `amount,invoice`, needs decimals or quotes. `TestCheckExtraColumns` had such rows and now writes `3.00`.

**Alternatives and mistakes.** The first version refused `12,EUR`. One case remains open: a row that omits its last cell and has a split description without a sign, such as `Rent,2027,1250`, in a file where another row has a number in that column. That file equals an ordinary export with a column of numbers.

`TestRefuseFaultyFilesThatLookOrdinary` has the remaining case, as an expected failure.
