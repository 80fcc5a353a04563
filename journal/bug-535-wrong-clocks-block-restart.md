# Bug 535: a few ready nodes with a wrong clock kept all others syncing

Found by an independent test of the readiness fixes (model-labelled).

**How it showed.** After an outage of 6 slots, three such nodes kept nine correct ones syncing, and no block was made.

The fix of bug 207 caused it: SYNC-ROUND-6 took a wrong clock for a delay. It now also requires that the status shows blocks being made. Ignoring members that vouch through another node was rejected, because the lagging nodes of bug 207 vouch too. `sync/lagging_peers` covers both sides.

## heron

heron counted every ready status that was not fresh as calling for a fetch. It now also requires that the status's head was recent by the sender's clock. `TestReadyPeersWithWrongClocksDoNotKeepTheNodeSyncingAfterAnOutage` failed without that. The delayed statuses in `TestLaggingPeersDoNotOutweighReadyPeersWithDelayedStatuses` now date from 4 slots after their head, with the same assertions. `skewed_nodes_block_restart.py` gives finality after 5.8 s with clocks behind, 4.4 s with clocks ahead and 3.6 s in its control, one run each, before coot had the rule. The cost: delayed statuses with an old head no longer keep a node syncing.

## coot

coot counted every ready status that was not fresh as calling for a fetch. It now does so only if the status's head is within 4 slots, in either direction, of that status's own clock. `TestReadyPeersWithWrongClocksDoNotProlongAnOutage` failed before. `TestLaggingPeersDoNotOutvoteDelayedReadyOnes` now delays its statuses by 10 slots instead of 8, so that all are written within 4 slots of their head; its assertions are unchanged. `skewed_nodes_block_restart.py` gives finality after 5.8 s (3 slots behind), 4.1 s (600 ahead) and 4.4 s (control), one run each on a busy machine. `sync/lagging_peers` passes, and so does `slow_link_stays_ready.py`, twice and with its control. Cost: a delayed status with an old head no longer keeps a node syncing.

## teal

teal followed the first form of the rule. A late status now objects only if its head was recent by its own clock. Test: `TestLaggingPeersDoNotMakeEachOtherReady`, seen failing with the fix taken out. The script passes; its control was not run. The slow-link script of bug 207 still keeps teal within 4 slots, in two runs.
