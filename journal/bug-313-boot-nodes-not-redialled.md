# Bug 313: two new nodes that reached only each other never joined

Found by an independent test of joining and syncing (model-labelled).

**How it showed.** Two new coot nodes that first reach only each other never join.

NET-PEERS-2 now has boot nodes that were never reached dialled again.

## coot

coot dialled boot nodes only while it had no live peer. While it is short of peers it now also dials those that never sent a status, and such a dial does not take the place of one from the address book. `TestUnreachedBootNodeIsDialledBesideALivePeer` failed before. The script and its control pass. Cost: one dial in each slot for each such boot node.
