# The bank's side with segments

**Problem.** With segments, consensus takes 15 to 450 ms, so the outbox's own delays count. The target is 20 ms for both together: from the intended time to the submission (*before*), and from the node's `finalized_block` event to the caller's result (*after*).

All figures are indicative: three nodes on four cores and the bank on four others, on a machine with a load average of 30 to 180. `BenchmarkConcurrentPay` gives before and after. On real segments the outbox, the gateway, `transfer send`, `load` and a followed feed gave no wrong answer. One counter was wrong: `ResentCount` counted a transfer whose segment was read before the answer to its submission.

## Before the submission

| Delay | Change | Its own gain |
|---|---|---|
| `Pay` waited for two fsyncs and their pause | It starts with `Submit`, which sends at once and makes no fsync. The chain has the result, and a caller without one must repeat the call anyway. The queue is synced if the wait fails, or the payment has a digest | The first two rows below. The gateway already sent during its fsyncs |
| The load generator batched for 50 ms, and made those fsyncs | It calls `Submit` | p50 to finality 0.25 to 0.23 and 0.24 s, p99 0.45 to 0.42 and 0.44 s; 3 to 5% more CPU time on the nodes |
| One round of batches was in flight, so a payment waited for a file's 4,096 transfers | A sender with 256 unsent transfers has its own batches, beside one small batch | During a file of 72,000 rows, other accounts' payments were acknowledged in 7 ms (at most 40) and final in 0.24 s (0.53). Before: 64 ms (549) and 0.40 s (0.90), but that run also met the limit beside another writer |

| p50, and the p99 of three runs, in ms | Earlier | Now |
|---|---|---|
| Before, 100/s | 3.1 to 4.6; 17, 14, 20 | 1.6 to 4.0; 29, 8, 9 |
| Before, 3,333/s | 9.5 to 10.6; 26, 27, 24 | 6.0 to 7.2; 30, 25, 16 |
| After, 100/s | 2.9 to 3.4; 7, 6, 8 | 2.9 to 4.3; 10, 7, 4 |
| After, 3,333/s | 6.7 to 7.0; 14, 27, 12 | 6.4 to 7.2; 20, 21, 15 |

The median meets the target at both rates, and the p99 at 100/s in two of three runs. At 3,333/s the p99 misses it. A lone payment through the gateway is final in 15 to 24 ms if its segment interval is unused. `transfer send` takes 60 ms at best, most of it for the process and the genesis.

**Two small batches in flight lost** (626583bd, removed by a71a7a83). They gave a p50 of 1.0 ms at 100/s, but 25 ms at 3,333/s: heron holds overlapping small requests for 30 ms to verify them together, and the wait keeps them overlapping.

**A constant pause of 5 ms lost at capacity.** At 40,000/s on four mixed one-core nodes, for six slots, the p99 was 19.6 and 9.2 s, against 7.9, 8.3 and 10.1 s with the generator's batching. The pause now grows with the recent blocks, by 2.5 µs a transfer: that gave 8.3 and 7.6 s with two small batches, but 22.6, 7.8 and 19.9 s with one. Restoring the generator's 50 ms at that rate (a9d65656, removed again) gave 36 s, so small requests do not explain those. In the three worst runs the signers took 14 to 16 ms of CPU time a slot, and in all others 4 to 9, which suggests slower cores. No run of the earlier code met that condition, so **a loss of capacity is not ruled out**; that needs alternating runs on an idle machine.

## After finality

Nothing was cut here, because the expected costs were not there. The block is downloaded at the `head` event, and finality then costs one proof and one signature. A followed feed also read the proof at each head, and no longer does.

Wrong guess: that 40 outboxes would need to share their proof requests. At 333/s for 18 s they took 3.7 s of CPU time with one block a slot and 5.1 s with 16, before any change. In a profile, reading the chain is about 3%; the rest is for each payment. With the changes, 12 s of load take 4.5 and 4.6 s, against 4.8 and 5.1 s. So the sharing was not built.

## After another writer

Any transfer of another writer limited the member to 2,048 transfers a round for four slots ([the outbox on the ledger](outbox-ledger.md)). The limit only avoids the result `unchecked`, so changing it risks no payment.

- A writer is *concurrent* if it signed with a checked height above the one at which this process began to send. The limit then applies as before.
- Otherwise it may have stopped. Only a backlog of over 2,048 payments is limited, for 1.25 slots, because a whole file could become `unchecked`. A steady load is not: if the other writer continues, one round's excess is signed again, and the limit would have delayed it by that round too. The other writer's transfers can then lose one round.

| 3,333 `Pay` calls a second after a takeover, p99 | Earlier | Now |
|---|---|---|
| 16 segments a slot | 0.46 to 0.47 s | 0.46 to 0.48 s |
| One block a slot, 30 s, one run each | 32.9 s | **6.25 s**, and none `unchecked` |

With segments the limit did not bind at that rate. Not measured: a takeover with the predecessor's transfers still pending. With one block a slot, those can make the first slot's payments beyond 4,096 `unchecked`, which costs them one more slot.

## Tests

`latency_test.go` runs without real time. Five mutations each fail one of its tests: no separate batch for a file, an fsync in `Pay`, none after its timeout, a limit on a steady load after a takeover, and none beside a concurrent writer.
