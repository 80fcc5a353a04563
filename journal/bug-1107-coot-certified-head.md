# 1107: coot became ready on a recent certificate

**Found by** an independent test of client histories (model-labelled).

**How it showed.** A member's nodes that restarted together became ready on each other's status, with old finality.

**Cause.** `certified_head` required only a justified slot within 4 slots.

**Fix.** It requires a finalized horizon of the clock slot or the one before (SYNC-READY-2). `--assume-synced` with a recent head skips `settling`.

**Test.** The readiness vectors and `sync/restarted_site`, which failed before. The script passes with all three clients fixed: no late answer in its attempts.

**Cost.** On an idle devnet of six nodes (2 s slots, 10,000 accounts, loopback; the other five of 0.4.0), with old and new alternating five times on a shared machine, the time from the first log line to ready was 8 to 13 ms before and 8 to 18 ms after for a restart, and 45 to 70 ms and 49 to 72 ms for a join. Without such finality, a node now waits a slot and needs more than a third of the stake to vouch. That case was not timed.
