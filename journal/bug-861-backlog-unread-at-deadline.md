# Bug 861: the results of a very long stall are not all read in time (open)

**Found by** `stall-flat-memory.yaml` at b4281fdc, on 8 cores.

**How it showed.** Finality resumed 3.7 slots after 6,000 stalled slots. At the runner's deadline, 94 s later, the outboxes had 8.8 of 12.4 million results, and their count was still rising. The `transfers` check and `backlog_seconds` failed; P1 to P5 held. Up to 8 of the 12 nodes were not ready meanwhile. Release 0.1.0 passed this scenario.

**Cause.** By reading, and not confirmed by a run. An outbox kept its own transfers of at most 4,096 unfinalized blocks. So each of the 40 downloaded and hashed the other 1,900 again, 19 GB in all, from nodes that share their cores. It also walked the whole branch at every head. The runner ends the load 128 slots after the last, which at 500 ms is far less than the scenario's 900 s for the backlog.

**Fix.** The limit is 16,384 blocks, and a new head costs only its new blocks and a comparison of pointers. The deadline is unchanged.

**That was not enough.** With that fix, a smaller copy (7 nodes, 200 ms slots, 4,700 stalled slots, 1,500/s, five contended cores) resumed in 3.7 slots, but had read only 1.04 of 1.56 million results at the deadline, 58 s later. Finality lagged by over 100 slots meanwhile. That is about 16,000 results a second; the scenario needs 130,000.

**Second cause,** from a profile. After 16 unread slots an outbox skipped to a checkpoint, as if it had been offline: it downloaded the changed accounts, and asked the node's feed where its transfers were, although it held all of them. Most outboxes were waiting for those answers. The wrong guess was that storing results is slow: that took 6% of the runner's CPU time, about 3 µs each. The runner's own status query for each result took 20%, and its recording 13%.

**Second fix.** The outbox applies its cached branch first. The blocks are linked by their roots, so one proof of the last covers all, usually without a request. Four nodes, 200 ms slots, 620 stalled slots, 840,000 transfers and 40 banks on eight cores of a contended host, alternately; the first pair was profiled.

| | Before | After |
|---|---|---|
| `backlog_seconds` | 77,000 results unread at the deadline; 16.2; 14.7 | 27.3, 5.4, 3.4 |
| `resume_slots`, which ends before the changed code runs | 61.1, 3.7, 3.6 | 55.7, 7.4, 5.5 |

**Still open,** because the scenario itself has not run with this fix. The last two runs read about 150,000 and 230,000 results a second, where it needs 130,000.

**Test.** `TestStallIsReadFromTheCachedBranch` and `TestOrphanedCachedBranchGivesNoResult`. `make test-known-bugs BUG=861` runs the scenario, which takes an hour, and expects transfers without a result.
