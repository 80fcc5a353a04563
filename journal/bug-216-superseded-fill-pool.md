# Bug 216: superseded transfers kept their room in the pool

Found by an independent test of the clients' agreement and the API (model-labelled).

**How it showed.** An empty pool answers `pool_full`, because superseded transfers keep their room.

HOLD-3 now says that they count toward no limit. The conformance case `transfers/superseded_stale` failed on all three clients before.

## heron

heron counted stale transfers when the head changed, and did not lower the count when finality superseded them. It now counts a sender again after marking any of its transfers. `TestSupersededStaleTransfersFreeTheirRoom` failed without the fix. The script and its control pass; heron accepts 100 of 100, also after a restart.

## coot

coot counted stale transfers only when the head changed the account. It now reads a sender's transfers again when finality changes an account that has stale ones. `TestSupersededStaleTransfersFreeTheirRoom` failed before. The script and its control pass. Cost: one more scan of the log in that case.

## teal

teal counted stale transfers without testing whether they were superseded. A submission now recounts each sender with stale transfers whose finalized account has changed, also after a reload. Test: `TestSupersededStaleTransfersFreeTheirRoom`, seen failing with the fix taken out. The scripts and their controls pass.
