# Bug 110: a CSV file that was cut in its last cell paid a shorter amount

Found by an independent test of payment files (model-labelled). `1234.50`, cut to `12`, paid 12.00.

**Cause.** A last line without a line end is valid CSV.

**Fix.** A cut is a second reading (bug 109). The row is refused if more text could change an amount, an account or a condition, and `--expected-total` excludes a longer amount. That includes `12,` under `amount,note`, the start of an unquoted `12,50`, which 4fd8e116 paid.

**What the rule accepts.** A last amount with all its decimals is complete, unless it may end inside a thousands group ([bug 921](bug-921-cut-inside-thousands-group.md)). Refusing every such amount would refuse ordinary files from exporters that write no last line end.

**Tests.** `TestCutLastRow`, and `TestCutAtAnyBytePaysNoOtherTerms`, which cuts 300 seeded rows at every byte. Both fail on 4fd8e116.
