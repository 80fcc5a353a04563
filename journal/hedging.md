# Hedging at a second node

**Problem.** On 600 nodes the slowest 1% of the standard load waited 204 and 527 ms for their bank's node to acknowledge, against 17. Stalls of that length are below every [failover's](node-failover.md) timeout. What existed did not cover them:

- A submission overlapped an unanswered one only at the same node, and only for other accounts.
- A second node's proof was used only if no read had started at the first, and only if that node answered in 40 ms.
- The pool moves for a *median* lead of 150 ms, which a node that stalls half of the time rarely gives.

## Options

| Option | |
|---|---|
| Send everything to two nodes | Doubles what nodes verify and store, also in an overload. Not built |
| Fail over after 40 ms | A move resends every sender's queue, and leaves the bank at a distant node after its own has resumed. Not built |
| A second node's answer counts as the acknowledgement | That node could withhold the transfer, and the current one would be left for it. Not built |
| **Copies while the current node is late, which change no state** | Chosen |

**Submission.** A request is late after 40 ms, the round trip, and 20 µs for each transfer of a recent block. The senders that wait for it are then copied to the second node, from the head on, since a node accepts a transfer only with its predecessors. If the current node is as late with a finalized block, all senders are copied, because it may not forward either. The current node still gets everything, so refusals, reorgs and failovers are handled as before.

**Load.** One request of at most 256 transfers is in flight. A second node that is late too is spared for eight times its lateness. There are no copies for bulk batches, in a backlog or a backoff, or beside blocks of over 8,192 transfers.

**Proofs.** The pool already verified each of the second node's proofs. The outbox now applies that proof itself instead of fetching it again, beside a read at the current node that has not ended 10 ms later. The first form, which the table measures, cancelled that read, so [a slow second node held the results](bug-1700-slow-second-node-delays-results.md). The checks on a proof and its blocks are the same.

## Measured

40 banks at 333 transfers a second for 24 s, through a node without stake that is stopped and continued in periods of 50 to 500 ms. Each bank lists two more nodes. The runs alternated on four cores of a shared machine (load 90 to 540), beside tests at low priority, with all files in memory. Every result was right. With no stalls, one run had 0.27 and 0.46 s.

| p50; p99 in s | The others are near | They are 40 ms away, each way |
|---|---|---|
| Before | 0.34, 0.36, 0.39; 0.85, 0.89, 0.93 | 0.47, 0.48, 0.51; 1.04, 1.31, 1.23 |
| Only the proofs, one run | 0.34; 0.85 | 0.45; 0.95 |
| **Both** | 0.27, 0.28, 0.27; **0.54, 0.52, 0.54** | 0.37, 0.40, 0.41; **0.74, 0.77, 0.81** |

In those runs the banks' CPU time rose by 6 to 25%. It was not measured on 600 nodes.

## What failed

- The first delay added the second node's round trip, and the pause was four times a slow answer's whole duration. With distant nodes one new connection then stopped the copies for 0.6 s. The one run of that form was too noisy to give its cost.
- Pausing for four times the lateness still copied 53% of one account's transfers in the test where every node is slow.
- With the policy's watcher on both requests, the first made the void and the second was never aborted. Only the current node's request now makes it.
- The test network's builder took only one node's queue for each sender, which looked like a lost segment.

## Limits

A stall still costs 40 ms, and so sometimes a segment. A key in a device is hedged only once it has signed. The incoming feed and the stage *acknowledged* still wait for the current node.

The load generator lists a member's nodes, on a deployment those of the banks' site first, and then all others, which would refuse a real bank. So the second node is now one of the next two instead of three: with three nodes a member, it is an own one until one fails. On one machine `site_round_trip_ms` delays only the links between nodes, so there every node is near to its bank.
