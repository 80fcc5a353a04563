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

At 3,333/s the p99 still missed the target; [the submission interval](#the-submission-interval) continues from here.

**Two small batches in flight lost** (626583bd, removed by a71a7a83). They gave a p50 of 1.0 ms at 100/s, but 25 ms at 3,333/s: heron holds overlapping small requests for 30 ms to verify them together, and the wait keeps them overlapping.

## The submission interval

A pause of 5 ms followed each answer, so a payment waited for the previous request and then for the pause. Now a batch counts as in flight for 5 ms from its *start*. These figures are from an idle 32-core machine, with three nodes and 8 s of load, alternately.

| In ms | Pause after the answer | Interval from the start |
|---|---|---|
| Before, 3,333/s: p50; p99 | 6.1 to 7.1; 18.0, 15.8, 15.7, 14.6 | 3.9 to 4.0; **9.2, 8.9, 9.8, 8.4** |
| After, 3,333/s | 5.9 to 7.0; 15.6, 12.7, 16.0, 11.6 | 5.5 to 6.3; 13.0, 11.0, 14.2, 10.7 |
| Before, 100/s | 1.6 to 1.7; 8.5, 8.1 | 1.3; 7.0, 6.8 |
| After, 100/s | 2.3 to 2.5; 3.9, 7.7 | 2.6 to 2.8; 3.5, 5.0 |

The two p99s add up to 19 to 24 ms at 3,333/s. The p99 of each payment's sum is probably lower, but was measured only on a machine whose disk and other cores were busy: 32 ms at 100/s, and 79, 50 and 75 ms at 3,333/s, most of it before the submission. So **the p99 target is not shown at that rate.** A payment waits for the answer to the previous request, which includes the node's fsync. More requests in flight would not avoid that at heron, which commits one group at a time.

**At capacity.** The interval grows with the recent blocks, because a node near its limit pays for each small request. A constant 5 ms had a p99 of 19.6 and 9.2 s at 40,000/s on four mixed one-core nodes, against 7.9 to 10.1 s for e2d2c2ab. A pause of 2.5 µs a transfer, up to 50 ms, left a suspicion, so the bank's side of each commit was run alternately against the same nodes, for six slots.

| Goodput in thousands a second; a node's CPU ms for 2,000 transfers | e2d2c2ab | Later |
|---|---|---|
| 2.5 µs up to 50 ms; an idle AMD machine, two networks at once with the nodes of either commit | 36.2, 38.0, 37.0, 39.1, 34.8, 34.8; mean 49.7 | 36.1, 35.9, 32.6, 38.3, 33.6, 32.2; mean 54.3 |
| 4 µs up to 200 ms; own cores on a busy Intel machine | 25.0, 19.6, 30.3; 73, 97, 58 | 37.7, 34.3, 27.3; 42, 53, 68 |

So the first form probably cost 5% of the goodput, within the spread, and the second shows no loss. The outboxes took 2.2 to 2.4 cores at e2d2c2ab and 2.4 to 2.6 with the first form. In a profile at 10,000/s their loop took 5.3 and 6.3 s for 240,000 transfers; admission in small batches is most of the difference. **No run of either commit sustained 40,000/s** on those machines: the busiest node's core was full in all but one. The wrong guess was that a slow run had to be the outbox's fault.

A bulk batch keeps the 5 ms. With the longer interval, a file beside another writer sent its 256 transfers a turn too slowly to fill half a window, which `TestSteadyLoadIsLimitedOnlyBesideAConcurrentWriter` caught.

## One payment, and a file

`bin/bench --suites bank --clients mixed`, with 6 s slots, on a busy machine; two runs, the first before the interval changed. The node's own figure ends at its unproved event.

| p50 and maximum of four or five, in ms | Node | SDK | Gateway | `transfer send` |
|---|---|---|---|---|
| An idle network | 52, 82 | 60, 62 | 40, 46 | 100, 164 |
| | 31, 42 | 32, 43 | 29, 54 | 65, 75 |

| p99 of other payments beside 72,000 rows, in s | The same bank | Another bank | The file |
|---|---|---|---|
| Through the same gateway | 0.85, 0.60 | 0.81, 0.60 | 10.4, 10.9 |
| Through a second outbox | 0.52, 0.44 | 0.52, 0.44 | 15.5, 14.6 |

`transfer send` now submits during its fsyncs, and [no longer hashes the genesis](bank-commands-at-scale.md). The gain of each was not measured alone.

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
