# Bug 407: three scenarios miss expectations on timing (open)

**Found by** the runs in [version-2-measurements.md](version-2-measurements.md).

**How it shows.** In `latency.yaml` and `lost-site.yaml`, too many certificates are later than their target. `faulty-members.yaml` missed its share of finality within a slot on 8 cores.

**Cause.** This is speed alone: the certificates are right. Nothing was tuned, and the expectations are unchanged.

**Test.** `make test-known-bugs BUG=407` runs `faulty-members.yaml`, and shows the bug only with few cores. With 18 shared cores it passed on its 120 nodes, with a share of 0.977 against 0.9. The other two need 600 nodes in three sites, and were not run again.
