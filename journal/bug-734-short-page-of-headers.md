# Bug 734: coot could answer with a short page of headers as a backfill ended

Found by a search for another client's bug in coot (model-labelled).

**How it showed.** In a test only: `headers` answered 200 with one header of nine, which looks like the end of the chain, instead of all or 410.

**Cause.** The page and the test for a gap were two reads of the tree, and the backfill closed the gap between them. The member feed has one read.

**Fix.** Both happen under one lock.

**Test.** `TestHeadersDuringABackfillAreCompleteOrUnavailable` depends on the race. It failed 3 of 5 runs before the fix, and none of 15 after it.

**Cost.** None.
