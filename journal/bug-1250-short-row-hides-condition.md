# 1250: a short row hid its currency, date or status

Found by an independent test of payment files (model-labelled). Under `amount,note,currency`, the row `1000.00,USD` paid 1000.00 EUR.

**Cause.** A row could omit any last column, and only a plain date was recognized in the wrong one.

**Fix.** In [the row rule](csv-row-rule.md), a row may omit only descriptions. A short row is also refused if a condition after a description is empty, because `HOLD,` under `note,status,memo` may omit its note.

**Tests.** `TestFaultyRowIsRefusedOrReadAsMeant` and `TestRefuseSplitValueThatCouldNotBePaid` fail on fc491c25.

**Cost.** A row that omits an empty last currency, date or status was refused. Since [1502](bug-1502-ordinary-mapping.md), that needs a description before it.
