# 1362: the dashboard showed two agreeing state roots for one slot

**Found by** an independent test of the dashboard in a browser (model-labelled).

**Cause.** The roots were those of different segments, but the table named only the slot, and chose a client's latest by slot. A node that was downloading its state agreed by its genesis block.

**Fix.** The table names the segment and chooses by position. Only ready nodes count as agreeing; any node can disagree.

**Test.** `TestRootAgreementNamesTheSegmentAndCountsOnlyReadyNodes` failed without the fix.

**Also.** The stake of unknown clients has no margin, since it may be that of any number of clients (`TestUnknownClientHasNoMargin`).

**Cost.** None.
