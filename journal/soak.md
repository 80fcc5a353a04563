# An hour at 10,000 transfers a second

**Question.** Are latency, memory and disks flat on pruning nodes with 10 million accounts? [The figures](../docs/benchmarks.md#an-hour-at-10000-transfers-a-second) say yes for the nodes, and no for the banks as they were run.

**Wrong guess.** That two cores suffice for 40 banks, because a trial used 1.06. The hour used 1.2 to 1.6, and the host took 10 to 20% of both cores. In bursts nothing was idle.

| Observation | What it shows |
|---|---|
| The nodes' histogram had a p99 of at most 1.5 s while the banks had 3 to 15 s | The wait is before the submission or after finality |
| Segments came without gaps, but some had 700 transfers and the next 7,000 | The banks submitted late, many at once |
| In one stall of 7 s the busiest outbox wrote no snapshot | Its index was not the cause of that one |
| A profile is flat: the outboxes' loops 31%, signing 16%, the collector 10%, HTTP and JSON 9% | About 140 µs a transfer, with no single cause |
| With six busy processes on the banks' cores for 45 s, the account with a quarter of the load needed 8 s or more for each batch of 4,096. It had caught up 25 s after they ended | One account has one batch in flight, so it starves first. No queue was stuck |

The epoch with 99 s began when a test suite started on the same cores. That it had the last row's cause is an inference.

The banks' memory grew throughout. Each outbox keeps every account that it has sent from, with its key, and new senders keep appearing among 10 million. No heap profile was taken to confirm that.

**Next.** Give the banks four cores, with `--cores` listing ten, or a process each.
