# 1505: correct titles were refused

Found by an independent test of the changed readers (model-labelled). `Total EUR;12,50`, `Currency: EUR (Euro)`, `Supplier payments (ALL)`, `Multi-currency account` and `State;Bavaria` refused their files. The fix of [1246](bug-1246-conditions-above-header.md) had caused it.

**Cause.** The first text after a label was its value, even a currency or a remark, and any text with `currenc` was a label.

**Fix.** That of [1503](bug-1503-title-conditions.md). Also, `ALL` is a currency only with a label or after `Amounts in`. A text that merely mentions a currency, and the label `State`, count only if their value looks like a currency or a status.

**Test.** `TestTitlesRefuseExactlyTheContradictions` fails without the fix.

**Cost.** `State` with an unlisted status word is skipped like free text.
