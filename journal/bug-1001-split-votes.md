# Bug 1001: split votes cost the rest of a slot (open)

**Found by** losing a site of 600 nodes in three sites, in 2 of 15 losses; see [the runs](three-sites-without-tracing.md).

**How it shows.** A lost proposer's last segment reaches a few survivors, or a backup's large segment imports so slowly that the next backup takes its turn. A signer votes for one branch in a slot (P3), and without 30% of the stake a quorum needs 95% of the survivors. So neither branch gets a certificate until the next slot. The minute's p99 was 6.8 and 9.6 s. Every result was right.

With half of the clocks 0.9 s ahead, one run of 120 nodes at `9ccce300` had a p99 of 7.2 s. Split votes caused that before ([failover.md](failover.md)); this run was not examined.

**Tried.** Backups take turns, and a node announces a segment that gets no certificate ([failover.md](failover.md)). The announcement did not spread the segment in time in the first case, for an unknown reason.

**Test.** None reproduces it: the loss must fall within a push of about 100 ms. `separate-machines/all-targets.yaml` shows it in some runs.
