# 1540: a slow boot node with an old checkpoint held a new heron

Found by an independent test of the nodes (model-labelled).

**How it showed.** The node was at 50% of the state after 60 s, although it was connected to all staked members on fast links. They no longer had that state.

**Cause.** A download ended only when it was complete or every server had failed, and it delays all other tasks.

**Fix.** The download notes the peers that answer `unavailable`. If those with a later epoch are of at least as many members as the remaining servers, the node asks them for their anchor, and changes to one that is later and verifies (SYNC-FETCH-3, step 6). The old download runs until then. The count keeps one member from restarting, in each epoch, a download that several others serve.

**Test.** `TestSlowDownloadChangesToALaterAnchor` failed before, for the block and for the chunks. The count of members has no test of its own.

**Cost.** A change discards the anchor block and the chunks that differ. Slow servers of more members than the fast ones still hold the node.
