# 1103: readers stayed on a cut-off site for 7 s

Found by an independent test of clients' records (model-labelled). A bank's first two nodes were cut off together.

**Cause.** The race follows one other node, and the comparison waits for a slot.

**Fix.** While the current node reports no finalized block for 250 ms, a watched pool of three or more probes one other node in each such interval. A verified later proof then ends as in the race.

**Test.** `TestReaderLeavesACutOffSiteWithinTwoSeconds` failed before with two nodes cut off. The script passes, with the readers 0.8 and 0.9 s behind.

**Cost.** Up to four more status requests a second from each gateway or follower.
