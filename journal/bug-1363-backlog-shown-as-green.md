# 1363: the dashboard was green in a backlog

**Found by** an independent test of the dashboard in a browser (model-labelled).

**How it showed.** While an import of 2,000 rows drained at 200 a slot, the banner was green for 4 s with over 400 pending. In a stall, the pending figure fell to 1 while unfinalized blocks had the rest.

**Cause.** One slot with room reset the count of full blocks. A node's pending count omits what its head includes.

**Fix.** Three full blocks among the last 16 are a backlog while another whole block is pending. The pending figure also names the transfers in unfinalized blocks, with "at least" if it lacks one of them.

**Tests.** `TestBacklogOutlastsASlotWithRoom` and `TestPendingFigureCountsUnfinalizedBlocks` failed without the fix.

**Cost.** No request.
