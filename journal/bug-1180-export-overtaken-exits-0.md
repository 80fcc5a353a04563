# 1180: an export exited 0 with half of the chain

**Found by** an independent test of the archive (model-labelled).

**How it showed.** The node with all history failed during an export that had outlasted the other one's retention. It printed `gaps: []`.

**Cause.** Only positions before the last file could be a gap.

**Fix.** `ListGaps` takes the requested end, so the status, the exit status and the gauge all see a missing end.

**Test.** `TestExportReportsTheMissingEndAsAGap` fails on 0.4.0. Its script passes: exit status 1, and a gap of slots 24 to 62. `verify` still accepts that archive, since it promises only completeness up to the last file.

**Cost.** None on a path without failures. [One meaning of pruned](one-meaning-of-pruned.md) has the design and the measurements.
