# Bug 742: a page of teal's headers or feed could skip blocks during the backfill

Found by reading, in the search for other instances of bug 740.

**How it showed.** In a Go test, a query for the slot just below `earliest_slot` returned a later header instead of an error. The member feed uses the same query, so its cursor could pass payments. It was not shown on a running network.

**Cause.** teal read the page, and then checked in a second read that it had the history before it. The backfill could store that history in between.

**Fix.** The block that the second read finds must directly precede the page, and lie before the requested slot. Otherwise the answer is 410. A first version checked only the heights, and the test still failed when exactly one block had arrived.

**Test.** `TestHeadersSkipNoBlockWhileTheBackfillReachesThem` failed without the fix in each of its eight readers.

**Cost.** None.
