# 1470: one node can silence the alert that the export is near pruning

**Found by** following a lead of an independent test of the archive (model-labelled). It is shown by a Go test, and not on running programs.

**How it showed.** With one node that claims every slot up to a false finalized position, `EarliestNodeSlot` is 1 although the correct node starts at 16.

**Cause.** The metric `earliest_node_slot` joins the nodes' unproved ranges.

**Open.** Only reading each claimed block would prove a range. The export itself no longer depends on the claim ([1517](bug-1517-slow-archive-stops-new-files.md)).

**Test.** `TestOneNodeCannotLowerTheEarliestNodeSlot` is an expected failure.
