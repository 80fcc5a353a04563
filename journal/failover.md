# A failure costs seconds

**The problem.** Backups already continued a silent proposer's block, but most of the fault rows had never run. We ran each on 60 nodes with 40 ms links, listed every slot with a slow transfer beside its segments' signatures and votes, and removed the wait that it showed. [where-the-time-goes.md](where-the-time-goes.md) has the same for 600 nodes in three sites. The 60-node runs shared a contended host, so they show causes; the manual has the figures.

| The wait | How it showed | The change | Its own gain |
|---|---|---|---|
| The builder was outside its route | After nodes restarted, a signer returned to its first entry and built there. Nobody forwarded to that node, and a route was replaced at most once a slot: 9.3 s | Prefer the route's nodes, stay with them until the slot ends, and replace a route after one interval | Rolling kills of nodes: slowest 1.7 s |
| Silent entries of a failover list | With 13 of 15 nodes paused, a signer took 5 s for each entry, and did not vote for 60 s | A response timeout of `4 * (R + T)`, at least 1 s, which doubles with each sweep | 1 s an entry, in the signer's tests |
| A silent builder | The second was asked after 2 s, when a backup had taken over | Ask it after `I / 2 + R + G` | Computed: 0.3 s |
| The timeout restarted with each slot | Computed: a proposer and two backups that are lost at 3.6 s leave a gap of 4.1 s | Up to one turn of earlier silence counts | Computed: 3.5 s |
| Two clocks | With half of the clocks 0.9 s off, the peers' median was either half's. Early backups and late proposers split the votes 33 to 27 and 30 to 30 in two slots in a row: 15 s | The mean of the middle half (NET-STATUS-2) | On 120 nodes, p99 1.53, 7.04 and 1.71 s, then 0.78, 1.29 and 1.48 |
| Pushes to dead links | 8 to 13 of 40 members got no copy after a site was lost | Probes (SEGMENT-PROBE-1) | 280 to 335 of 420 nodes reached, then 409 to 419 |
| A confirmation that could not arrive | At 10,000/s, 129 of 130 large segments waited 163 ms and were signed unconfirmed, and initial ones waited 436 ms | SEGMENT-CONFIRM-1 | Not isolated from the next row and faster hosts: 2.15 to 1.46 s |
| Parts above 4,096 transfers | One such segment lengthened the cycle, so all later ones were as large | Push up to 12,288 | |
| One late certificate | R was the longest of four rounds, so backups skipped their turns just after a loss | The second longest, and half of the bound at a slot's start | View changes at 0.7 to 0.9 s into a burst's slot, from 1.5 to 3.0 s |
| A push that was cut | A pushed segment is not gossiped, and only its builder fell back to gossip. With that one cut off, 14 of 34 nodes lacked the segment for over 1.1 s, a backup split the votes, and the slot was lost. On 600 nodes 73 survivors had it | Every holder announces a segment that gets no certificate (SEGMENT-STATUS-2) | With the next row, 29 flaps on 48 nodes: p99 4.95 and 3.43 s, then 2.20, 1.36 and 2.04; slowest 7.9, then 3.2 s |
| A failed forwarding connection | It was dialled again after 1 to 2 s, and transfers missed 7 segments | After at most two intervals | |
| A segment that was signed too late | A slow proposer signed 141 ms before its slot's end, and got 28 of 600 votes. The next builder waited 500 ms for that certificate | Sign only while over `min(R / 2, 2.5 * D)` of the time for votes remains. One round trip was too little in a burst, where segments signed at 5.71 and 5.74 s got 354 and 376 of the 400 votes needed | Not measured alone; computed 0.5 s for that slot's last transfers |
| Transfers that only the backup had seen in a segment | A lost proposer's segment reached 35 survivors, one of them the backup's builder, which dropped its transfers. The senders saw no reorg, so 6,000 transfers missed the backup's whole slot: 6.7 s | Everything is sent again to the proposer of a view change | Only in each client's unit test |
| Orphaned transfers | heron counted them as sent, so 965 missed a backup's whole slot on 600 nodes (inferred from a unit test) | They are sent again | Not measured |

At `134991f6`, with the margin of one round trip, the clients' repeated dials and their wait for links, `failures/series-removed.yaml` alternated three times with `34499746`. Rolling kills had a p99 of 1.33, 1.98 and 1.56 s against 1.91, 1.51 and 4.59, and a loss in a burst 2.78, 6.38 and 3.79 s against 5.26, 2.88 and 2.72. Neither difference exceeds the spread between runs.

## Options that lost

Only the first was built.

- **Half of a block round as the margin for a late segment** (`4a7f6e11`). That round grows in an overload, where the margin then cost a slot its last segment. On 600 nodes on one machine, alternately with the commit before, the p99 was 2.19, 3.73 and 2.78 s against 3.01, 2.25 and 2.36, and at four times the load 19.6, 22.5 and 11.3 s against 21.4, 6.5 and 7.8. The host's contention explains part of that. The margin is now limited to 2.5 round trips, which is 0 there.
- **Shorter turns.** Signers may not vote for two branches of one slot (P3), so two backups that publish together cost the rest of the slot. With 30% of the stake lost, a split of 3.3% suffices. A view change needs about 250 ms to reach the next backup, whose timer differs by up to 100 ms. Turns of 375 ms would leave under 100 ms to gain at most 375.
- **Not waiting for a proposer that recent certificates lack.** A certificate stops at a quorum, so a working but distant group is missing from all of them, and would lose each of its slots.
- **A larger view change.** Its 1,024 transfers cost a burst one more round of 0.6 s. But a copy of 4,096 takes 310 to 600 ms on a link that has carried none, and a turn has 562.
- **Pushing only after a probe's answer.** It is simpler, and adds 35 ms wherever no node of a member is near.
- **The clamped mean of all peers' clocks.** It has half the sampling noise of the middle half's, but a faulty third could move two correct nodes 666 ms apart.
- **More than three backups.** It changes the positions, and doubles the routes to which every node forwards.

## What remains

**A slot has four possible proposers.** With a third of the stake withholding, all four are faulty in 1.2% of the slots, so in about one minute of nine, and then transfers wait 8 to 9 s. Two runs of 13 slots at 30% each met that case. Lost groups stop being backups two slots after the loss, and proposers after five, but withholding ones vote and so stay.

**A proposer that omits transfers keeps its slot.** With 7 of 20 members omitting one large bank's transfers for 20 slots, the p99 of all transfers was 7.0 s and the slowest took 19.1 s. Nodes logged 20 warnings about six of those members, and one each about two correct ones. So the alert compares members.

A remedy would let a backup gossip up to 256 overdue transfers, once a slot. Two intervals later nodes would stop offering segments that omit them, and the usual view change would follow. That bounds the wait at about 2.5 s for each faulty member in the row. But a faulty backup could time its list so that the nodes disagree on one segment, which costs a correct proposer the rest of its slot, and there are three times as many backups as proposers. A consortium can remove a member that the alert names, so we did not build it.

## Wrong guesses

- That the faults' latency would be the backups' timeouts. The worst results were a route's, the clocks' and a cut push's.
- That the earlier turn at a slot's start had made flapping worse on 120 nodes (8.72, 3.48 and 2.59 s, against 2.50, 2.46 and 1.95 before). The slow slots that we then traced were cut pushes, which that change does not touch; we did not trace those six runs.
- That a network's own rounds were slow in our first runs. The machine's one disk was saturated by other networks' fsyncs.
