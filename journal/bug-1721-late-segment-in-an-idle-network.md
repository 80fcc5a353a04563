# 1721: a late segment in an idle network waited for the next live proposer

**Found by** an independent test of the polls (model-labelled), before any release had them.

**How it showed.** With 200 ms links, a single transfer entered a segment that was certified too late for a lock. If the next proposer was dead, it stayed `included` for 4.8 to 9.3 s, against 1.8 to 3.1 s in 0.4.0.

**Cause.** Such a segment is finalized only through a later block, and a backup made one only for a waiting transfer.

**What failed.** Ending an idle request a round before the slot's end only narrowed the window to 100 ms: 2 of 5 tries still took about 5 s. That rule stays, since such a transfer loses nothing in the next slot's first segment.

**Fix.** A node builds an empty view change if its parent is of an earlier slot, has a transfer and is not finalized (SEGMENT-BUILD-1).

**Tests.** `TestIdleRequestEndsARoundBeforeTheSlot`, and one test in each client, failed without their fix. The finder's script now gives 0.9 to 2.5 s in five tries. There is no conformance case.

**Cost.** One empty segment in such a slot. An idle network with a live proposer makes none.
