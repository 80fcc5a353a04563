# 1442: a hung first archive made the second one useless

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** A statement of 6 slots had not ended after 150 s.

**Cause.** Each query began with the first location, and waited 30 s for it.

**Fix.** The location that answered after such a failure comes first from then on. A server that has timed out gets no request for a minute, which matters for blocks that no other has. Since [1514](bug-1514-silent-file-hides-archive.md), that takes a timeout of its manifest.

**Test.** `TestHangingServerCostsOneTimeout` in `sdk/archive` fails without either half. Its script passes, in 30 s.

**Cost.** A server that returns is unused for up to a minute. [One meaning of pruned](one-meaning-of-pruned.md) has the design and the measurements.
