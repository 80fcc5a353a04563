# Streaming a slot's block

**The problem.** With 6 s slots a transfer waited up to a slot for its block, and only 0.7 s for consensus: a p99 of 6.7 s against a target of 1 s. Slots of 2 s overloaded 600 nodes on one machine, and the slot also sets the schedule, routes, statuses and snapshots.

**Decision.** A proposer publishes its block in up to 16 segments, and each gets both vote rounds at once ([segments.md](../spec/segments.md)). Everything else stays once a slot. Validity came first, with one segment a slot, so that version 3 has one set of rules; the timing rules affect no safety argument, and could follow one client at a time. A signer with any node that sends no `SegmentStatus` makes one segment a slot.

Segments first ran end to end at `fd6918bc`, with heron and coot. Measure later changes against that commit.

## What the signer does differently from the design

| Choice | Reason |
|---|---|
| The node waits for a transfer, not the signer | Only the node knows whether one is includable, so an idle network makes no segment, and a lone payment needs no poll |
| A backup's request carries its timeout as `wait_ms` | For the same reason: a silent proposer with nothing to include causes no view change |
| The highest agreed certificate is derived from the nodes' latest reports at each event | A stored maximum would keep one false report for ever |
| The record is written only when it changes | A later segment's block signature changes nothing in it. Its vote raises the lock, and is still preceded by an fsync |

## A wrong guess

The next segment was first due at the multiple of the interval after the last proposal's arrival. That arrival is 2 to 3 ms after the request, and the peers' median clock moves by as much between statuses. About one segment in eight therefore fell into its predecessor's interval, the limit of 16 was reached early, and the slot's last 0.75 to 1.1 s had no segment: with 12 heron nodes the p50 was 0.28 s but the p99 1.06 s (a shared machine). The signer now also counts the interval for which it waited.

## First measurement

At `968070a8`, with all three clients on 120 nodes and 40 ms links, the p99 was 1.54 s against 6.68 s for 0.3.0 (medians of three alternating runs). A slot had 9.6 segments of 16, at 44 to 47 ms of CPU time each with their transfers, while the machine was about a third busy. Twelve nodes with the same links, on a busy machine, had 1.16 s. It has not been profiled; the pacing delay is the first suspect, since it multiplies the finalize round's unexplained time by four.
