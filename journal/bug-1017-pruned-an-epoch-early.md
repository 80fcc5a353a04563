# 1017: a node pruned up to an epoch sooner than `--retain-epochs` says

**Found by** an independent check of clients' records (model-labelled). The manual had then been changed instead of the nodes.

**Cause.** NODE-STORE-5 counts a proof in the epoch of its block, although its votes can be signed in the next.

**Fix.** It keeps one more epoch, and the manual has lost its caveat.

**Test.** The case `sync/retention_after_stall` now requires that epoch, and failed without the fix.

**Cost.** One epoch of disk space.

Each client's fix, tests and figures: [heron](bug-1017-heron-retention.md), [coot](bug-1017-coot-retention.md), [teal](bug-1017-teal-retention.md).
