# Bug 333: a reorg while syncing had no event

Found by an independent test of the clients' agreement and the API (model-labelled).

**How it showed.** No `chain_reorg` event for a reorg that happened while syncing.

`chain_reorg` now refers to the previous `head` event.

## heron

heron compared each head with the previous view's. It now remembers the head of its latest event and the lowest fork since. `TestReorgWhileSyncingIsReportedBeforeTheNextHead` failed without that. The script and its control pass. That caused bug 533.

## coot

coot now compares a new head with that of its last update while ready, and tracks the lowest fork in between. `TestReorgWhileSyncingIsPublishedOnce` failed before. The script and its control pass. After a checkpoint sync it cannot tell whether an unfinalized old head is an ancestor, and reports a reorg.

## teal

teal compared a new head with the previous head, not with the last one that it had published. It now keeps that chain. If a checkpoint sync leaves it unable to tell, it closes the streams that asked for reorgs. Test: `TestReorgWhileSyncingIsReportedWithTheNextHead`, seen failing with the fix taken out. The scripts and their controls pass.
