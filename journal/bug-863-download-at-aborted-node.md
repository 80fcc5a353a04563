# Bug 863: a failover from a silent node sometimes took twice as long

**Found by** `TestUnusableNodeIsLeftWithinTwoSeconds`, which took 3.4 s in 4 of 1,600 runs.

**Cause.** One reader waited for another's download of a block. When the pool left the node, the other was cancelled and shared no error, so the first repeated the download at the silent node. The first guess, the 2 s after which a silent request is repeated, was wrong; stack dumps showed the download.

**Fix.** A waiting reader fails if the pool has left its node meanwhile. It has no cost.

**Test.** `TestWaitingBlockDownloadDoesNotStartAtAnAbortedNode` failed without the fix. With it, the first test passed 3,000 runs.
