# Bug 531: after a burst of large blocks, a gateway on a slow link stops reading

**Found by** an independent test of the bank's programs (model-labelled). At 2 Mbit/s, the same blocks of 20,000 transfers timed out again and again.

**Cause.** Four downloads shared the link, each with a fixed 30 s, and every retry started all four again.

**Fix.** Each 256 KiB of a response restarts its timeout. A whole response may take 20 timeouts, or a faulty node could stretch a large one over hours.

**Tests.** `TestDownloadTimesOutOnlyBelowTheMinimumRate`, which failed before.

**Cost.** A node that sends slowly on purpose can hold a request for 10 minutes, not 30 s. Four full blocks of the default size still need 350 kbit/s, and an aborted download starts again.
