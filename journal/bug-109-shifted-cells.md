# Bug 109: an unquoted comma changed the amount and the accounts

Found by an independent test of payment files and reports (model-labelled). `1,234.50` paid 1.00. `12,50,1,2` under `amount,sender,recipient,note` paid 12.00 from account 50.

**Cause.** The cell count was waived for an empty optional last column, and a short row with a shifted cell has the right count anyway.

**Fix.** The count is waived only if the last cell is validated and filled. Each valid row is then read again with neighbouring unquoted cells joined, and a short one with an inner cell missing. If that is a payment too, the row refuses the file, unless it is paid already.

**Test.** `TestRefuseShiftedCells`. 139 rewritten forms of three sample files give the same results as before.

**Cost.** An integer amount before a short number, such as `100,17` under `amount,invoice`, needs decimals or quotes. `TestCheckExtraColumns` had such rows and now writes `3.00`.

**Alternatives and mistakes.** The first version refused `12,EUR`. One case remains open: a row that omits its last cell and has a split description without a sign, such as `Rent,2027,1250`, in a file where another row has a number in that column. That file equals an ordinary export with a column of numbers.

`TestRefuseFaultyFilesThatLookOrdinary` has the remaining case, as an expected failure.

**Why no reader can fix it.** Each file below is what a correct exporter writes for one payment, and what an exporter that neither quotes nor writes an empty last cell writes for another. The columns are `description,amount,note`, after the UETR and the accounts.

| Rows | Correct file | Faulty file |
|---|---|---|
| `Rent,2027,1250` and `Rent,2027,1275` | 2027.00 twice, with the notes 1250 and 1275 | 1250.00 and 1275.00 for `Rent,2027` |
| `Ann,5,4711` and `Rent,2027,1275` | The second is 2027.00, with the note 1275 | It is 1275.00 for `Rent,2027` |
| `Lease,12.05,1250` | 12.05, with the note 1250 | 1250.00 for `Lease,12.05` |

A reader gets only the bytes, so it pays both or refuses both. The correct files are plain RFC 4180, as a spreadsheet saves them. Taking the name `note` as evidence against a number was considered and dropped: notes often hold an invoice number, and the same pairs exist under `invoice`. `TestReadEachMeaningOfAmbiguousRow` shows that quotes or a `Total` row decide such a pair.
