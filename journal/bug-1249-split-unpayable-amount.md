# 1249: a split amount was paid up to its comma

Found by an independent test of payment files (model-labelled). Under `amount,note`, the unquoted `1,234.50 USD` paid 1.00 EUR, and `950,00-` paid 950.00.

**Cause.** A second reading counted only if its amount could be paid.

**Fix.** In [the row rule](csv-row-rule.md), it counts if it has the syntax of a number, with any sign, currency or decimals. A total does not lift one of the same magnitude, such as `950,00-`.

**Tests.** `TestFaultyRowIsRefusedOrReadAsMeant` and `TestRefuseSplitValueThatCouldNotBePaid` fail on fc491c25.

**Cost.** In a comma-delimited file, a whole amount before a description such as `4711` needs quotes or a total.
