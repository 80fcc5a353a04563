# 1533: the only node with the history was refused for being a segment behind

Found by an independent test of the reads (model-labelled). `statement --from-slot` failed after the proof timeout, although the second node alone answered it. [The minimum position](minimum-position.md) had caused it.

**Cause.** In each attempt, the pruned node proved a later block, which became the minimum. A node that is always a little behind never reached it.

**Fix.** `CallCurrent` keeps its minimum fixed. That is a current proof, or else the answer is marked, so a stale node can hide nothing.

**Test.** `TestNodeThatLacksTheDataDoesNotOutdateACurrentAnswer` failed before.

**Cost.** No further request.
