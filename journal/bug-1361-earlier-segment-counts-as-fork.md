# 1361: a node at an earlier segment counted as on a fork

**Found by** an independent test of the dashboard in a browser (model-labelled).

**How it showed.** Under load, "Nodes do not follow the chain", with "behind: head at slot 242" in slot 242.

**Cause.** A head that lacks the latest finalized block was on a fork if its slot was not lower. A node that answered a moment earlier has an earlier segment of the same slot.

**Fix.** `isFollowingHead` compares positions.

**Test.** `TestNodeAtAnEarlierSegmentFollowsTheChain` failed without the fix. The load on 18 nodes was not repeated.

**Cost.** None.
