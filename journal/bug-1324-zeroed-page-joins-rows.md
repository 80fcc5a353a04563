# 1324: a zeroed page joined two rows

Found by an independent review of the bank's side (model-labelled). In a fully quoted file, 4 KiB of zero bytes started in one row's name and ended in another's. The first row's UETR paid the second row's recipient and amount, and 38 rows vanished.

**Cause.** A description could have any byte.

**Fix.** The line reader, which every CSV file passes, records the first control character other than a tab or a line end. It restricts every payment of a payment file, and is an error in a mapping, a gateway list or a trace. Since [1502](bug-1502-ordinary-mapping.md), only a zero byte counts.

**Test.** `TestZeroedRangeIsRefused` zeroes every range of three lengths in all four readers, and fails on fc491c25.

**Cost.** A note with an escape sequence or a vertical tab is refused. [The times](csv-row-rule.md#cost) include the check.
