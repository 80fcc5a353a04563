# An hour at 10,000 transfers a second

**Question.** Are latency, memory and disks flat on pruning nodes with 10 million accounts? [The figures](figures-0.4.0-development.md#an-hour-at-10000-transfers-a-second) say yes for the nodes, and no for the banks as they were run.

**Wrong guess.** That two cores suffice for 40 banks, because a trial used 1.06. The hour used 1.2 to 1.6, and the host took 10 to 20% of both cores. In bursts nothing was idle.

| Observation | What it shows |
|---|---|
| The nodes' histogram had a p99 of at most 1.5 s while the banks had 3 to 15 s | The wait is before the submission or after finality |
| Segments came without gaps, but some had 700 transfers and the next 7,000 | The banks submitted late, many at once |
| In one stall of 7 s the busiest outbox wrote no snapshot | Its index was not the cause of that one |
| A profile is flat: the outboxes' loops 31%, signing 16%, the collector 10%, HTTP and JSON 9% | About 140 µs a transfer, with no single cause |
| With six busy processes on the banks' cores for 45 s, the account with a quarter of the load needed 8 s or more for each batch of 4,096. It had caught up 25 s after they ended | One account has one batch in flight, so it starves first. No queue was stuck |

The epoch with 99 s began when a test suite started on the same cores. That it had the last row's cause is an inference.

**The banks' memory** grew throughout, because new senders keep appearing among 10 million accounts. Two heap profiles of a smaller run, with 3 million accounts and 300,000 transfers between them, were compared. That run had a backlog, so most of the difference was payments in flight. Two parts outlive a payment, both in the outbox:

| For each account that has sent | Growth | Change |
|---|---|---|
| Its signer, with the private key | 12.5 MB | Those of accounts without a queued payment are dropped once there are 16,384. A device's are kept, because finding one again is slow |
| Its finalized nonce and key | 7.5 MB | None. Paying once rests on it, and the member's accounts bound it |

So it was no leak for each transfer, and about three fifths of the growth should be gone. The hour was not repeated.

**Next.** Give the banks four cores, with `--cores` listing ten, or a process each.
