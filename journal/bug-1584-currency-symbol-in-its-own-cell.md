# 1584: a total's currency symbol or name in its own cell is ignored

Found by an independent test of the changed readers (model-labelled). It is the rest of [1563](bug-1563-title-condition-dropped.md).

**Steps.** On a network in EUR, import this with any UETR:

```csv
Total;$;12,50
uetr;sender;recipient;amount
UETR;0;1;12,50
```

It pays 12.50 EUR, as it does below `Total;12,50;£` and `Total;12,50;US Dollar`. With `USD` in either cell it is refused.

**Promise.** [Payment files](../docs/bank/payment-files.md#lines-above-the-header): "a currency's code, symbol or common name beside it must be the network's".

**Cause.** `takeValue` skips a cell for which `isAmountAffix` holds, and keeps only its codes. `writtenText` has only the cells of the label and the value.

**0.4.0** has it, since it checks no title.

**Fix.** `takeValue` keeps each text that it skips, and also skips a currency's name, and the rest of a split total as in `Total,12,50,USD`. Below a last label it reads the cells beside the value too.

**Test.** Eight new titles of `TestTitleKeepsItsStatusAndCurrency` fail without the fix. Its script passes.

**Cost.** A name that several currencies share, such as `Dollar`, is refused in this cell on every network, as it is in the total's own cell.
