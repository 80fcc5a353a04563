# Bug 306: invalid operations held teal's lock

Found by an independent test of the nodes (model-labelled).

**How it showed.** Invalid operations by gossip hold teal's lock, and leave it 20 slots behind.

GOSSIP-OPERATION-6 now keeps their checks from delaying imports.
