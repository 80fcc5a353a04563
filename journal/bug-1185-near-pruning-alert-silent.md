# 1185: the pruning alert was silent while the export had no node

**Found by** an independent test of the archive (model-labelled).

**How it showed.** Blocks were lost while only the warning `ArchiveLate` was pending.

**Cause.** The gauge was NaN, and every comparison with NaN is false. A missing `puddlewick_finalized_slot` had the same effect.

**Fix.** A second rule of that name fires unless both inputs exist or no file is due. The scrape no longer waits for an archive's server, and has a timeout of 25 s instead of the inherited 2 s. Of the other rules, `TransfersOmitted` missed a new counter's first increment, and counts it now.

**Test.** Two new cases of `deploy/prometheus/alerts_test.yaml` failed before. Its script passes.

**Cost.** The alert also fires for a cut-off export whose nodes never prune, since it cannot know that. [One meaning of pruned](one-meaning-of-pruned.md) has the design and the measurements.
