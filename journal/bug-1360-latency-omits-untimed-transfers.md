# 1360: the dashboard's p99 omitted a restarted node's transfers

**Found by** an independent test of the dashboard in a browser (model-labelled).

**How it showed.** With 6 nodes, 2 s slots and a limit of 200, a node restarted while it held 2,000 transfers. They took 20 s, and the page said "p99 ≤ 3 s · 80 transfers".

**Cause.** A node times only what its present process has acknowledged.

**Fix.** The dashboard counts the chain's finalized transfers over the same window, and names the rest once it is over a tenth: "77 transfers · 1,539 not timed" in the same run. It does not detect restarts, which would miss one before its own start. The count also covers other members' transfers if only one member's nodes are polled. A time for those transfers would need the nodes to store it.

**Test.** `TestLatencyCountsTheTransfersThatNoNodeTimed` failed without the fix.

**Cost.** No request: the blocks are those of the timeline.
