# Bug 308: known blocks timed out a fetch

Found by an independent test of joining and syncing (model-labelled).

**How it showed.** After a partition in a stall, heron and coot abort every fetch of the better branch.

By SYNC-FETCH-2 they now count as progress, and an aborted fetch keeps it.

## heron

heron aborted a fetch that delivered only known blocks for one timeout, and started the next from the same locator. Known blocks now count as progress, and an aborted fetch resumes after its last block. That was not enough: the script took 43 slots against its limit of 40, since the known blocks were still downloaded. So at the first known block far below its head, heron now asks again with a denser locator. It then switched branch after 7 slots instead of 42, and the script and its control pass.

`TestFetchOfKnownBlocksBecomesSlowAndResumesAfterThem` and `TestFetchFindsTheForkWithoutDownloadingTheKnownBlocks` failed without their parts. The first, and `TestFetchOutlastsASlowPrefixOfKnownBlocks`, replace two tests that required the abort. They still require that such a fetch becomes slow, so that it delays no other.

## coot

coot ended a fetch that brought only known blocks for one timeout. Known blocks with rising slots now count as progress, and the next locator for that peer starts where an incomplete fetch ended. `TestKnownBlockIsProgressAndTheNextFetchResumesAfterIt` failed before. It and `TestFirstFetchDelaysExitWhileItMakesProgress` replace two tests of the old rule. In the script coot switches after 28 slots without an exclusion, against 96 to 119; the control passes.

## teal

The report did not name teal, but its first fetch while syncing was also timed by new blocks only. Known blocks now count, and the next locator for a peer starts where an aborted fetch ended. The test of the first fetch required the old timeout, and now requires the new one. `TestNextFetchResumesAfterTheKnownBlocksOfAnAbortedOne` tests the resumption, and was seen failing with it taken out. The script passes; its control was not run.
