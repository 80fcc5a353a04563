# 1563: a title's status or currency was dropped

Found by an independent test of the changed readers (model-labelled). A file in EUR was paid below `Status: NOK`, `Total ($)` and `Total (US Dollar)`, as in 0.4.0.

**Cause.** Each ISO 4217 code was removed from a title's text, also from a status. Remarks and a label's symbols were dropped unread.

**Fix.** A status keeps such a word as its value. If a total or a currency has no code, each currency symbol and each common currency name in its cells is checked.

**Test.** `TestTitleKeepsItsStatusAndCurrency` fails without the fix.

**Limit.** The names are a list, so `Total (Baht)` remains free text. Refusing every unknown remark was rejected on paper: it refuses `Total (net)`.

**Cost.** A name passes only if it starts with the network's code, as after the label `Currency`. On a network in USD, write `Total (USD)` or `Total ($)` instead of `Total (US Dollar)`.
