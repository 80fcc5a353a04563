# Bug 745: teal's search of its blocks could not be cancelled

Found by reading the fix of bug 206.

**How it showed.** By the code, the first query for a pruned transfer of an idle sender read every stored block, also after its client had gone. Other such queries and the shutdown waited for it.

**Cause.** Neither the search nor the waits for it and for a large request's permit had a context.

**Fix.** They end with the request. Cancelling alone would have left a client with a short timeout without any answer, so a search keeps its progress for the next query.

**Test.** `TestCancelledScanStopsAndKeepsItsProgress` and `TestCancelledRequestStopsWaitingForAPermit` failed without the fix.

**Cost.** Up to 2 MB for the progress of 16,384 senders.
