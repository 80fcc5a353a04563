# 1586: a currency's name below a row of labels refuses a correct file

Found by an independent test of the changed readers (model-labelled). It is the rest of [1568](bug-1568-unknown-label-as-value.md).

**Steps.** On a network in EUR, import this with any UETR:

```csv
Currency;Bank
Euro;Alder
uetr;sender;recipient;amount
UETR;0;1;12,50
```

It is refused with `currency="BANK"`, as with `eur`. With the title's columns swapped it is paid.

**Promise.** A title is skipped unless it contradicts the payments (I5).

**Cause.** For a currency, `isRowOfLabels` accepts below only a symbol or a code in upper case, although `checkCurrencyName` accepts names too.

**0.4.0** pays it.

**Fix.** It accepts a name, a code in either case and a numeric code. `isCurrencyText` is shared with [1584](bug-1584-currency-symbol-in-its-own-cell.md).

**Test.** `TestUnknownLabelIsNoValueInARowOfLabels` now has every spelling of each value, and fails without the fix. Its script passes.

**Cost.** One more pattern for a cell of a title.
