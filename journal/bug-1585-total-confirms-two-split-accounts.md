# 1585: a total confirms a row with two split accounts

Found by an independent test of the changed readers (model-labelled).

**Steps.** On a devnet with 1,400 accounts, import this with any UETR. It means 1.00 from account 1,200 to 1,300, from an exporter that quotes nothing and omits empty last cells.

```csv
Total,1.00
uetr,sender,recipient,amount,note,reference
UETR,1,200,1,300,1.00
```

It pays 1.00 from account 1 to account 200, with exit status 0. The amount must equal the recipient's thousands, as a test payment of 1.00 does. With one split account, `1,200,200,200.00` below `Total,200.00`, it is refused.

**Promise.** [Payment files](../docs/bank/payment-files.md#ambiguous-rows): a row with a second reading is refused, and "a total rules out only the readings that change the sum" (I8).

**Cause.** `checkSplitValues` extends one value only. Each such reading has another amount, so the total lifts the restriction. The reading with two split values and the same amount is never formed.

**0.4.0** refuses this file, because its titles confirm nothing. With `--expected-total` or a last `Total` row, dry runs of both versions accept such a row.

**Related.** A title's total now also admits the cancelling errors of [109](bug-109-shifted-cells.md). Under `uetr,status,sender,recipient,amount,memo` and `Total,302.00`, a dry run accepts the rows `UETR,,1,200,2,300.00` and `UETR,,4,1,300,2.00`, which 0.4.0 refuses.

**Fix.** `checkSplitValues` now forms the readings with any number of split values, column by column, and has no special case for a second one. A title's total confirms only a cut last amount, so the related file is refused as by 0.4.0. [The options and the cost](csv-row-rule.md#third-corrections).

**Tests.** `TestVerdictEqualsEnumerationOfReadings` has 4,000 more rows of few distinct numbers, of which 20 fail without the fix. `TestNoTotalConfirmsSeveralSplitValuesWithTheSameAmount` and `TestTitleTotalConfirmsNoSplitRow` fail too. Its script passes.

**Limit.** `--expected-total` and a last `Total` row still admit the cancelling errors of 109.
