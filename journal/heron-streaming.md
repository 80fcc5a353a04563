# heron's side of streaming

The rules are in spec/segments.md. These are the choices that they left open. All timings are from a shared 2.1 GHz Xeon, and only indicative.

**A segment request is a concurrent job.** A backup's request waits up to two slots. In the signer's ordered queue it would hold back the next slot's build and confirmations.

**One list for each slot.** A streaming node keeps the growing list that it had for the next proposer, and a second one, cut to 1,024 transfers of each sender, for the backups. Each connection has only an index into one of them. Progress for each connection and sender was rejected: it would multiply the pool's work by up to 15 targets. A connection that opens late drops what the head has included. Batches are paced once for all connections.

**An uncertified view change.** The pool's queues follow the head, and submissions' answers depend on that. Instead of moving them to the head's parent, the pool keeps the candidates of that parent, and reads its own transfers back from the view change (`TestUncertifiedViewChangeTakesNoTransfersFromTheProposer`).

**Importing position.** A signal for each part would wake the signers' loop hundreds of times for a large block. It polls every 50 ms instead, and only while there is an assembly.

## The cost of a segment

The profile of 20 of 30 nodes on four cores, with 6 s slots and 333 transfers/s, had about 21 ms for each segment. It already had the multi-pairing.

| Part | Share |
|---|---|
| Pairings: two own sums, two certificates, the header | 32% |
| Ed25519 | 24% |
| System calls | 6% |
| Merkle hashing | 5% |
| Three hashes to G2 | 4% |

| Change | Gain |
|---|---|
| One multi-pairing for the header and its certificates | 1.82 and 1.93 ms separately; 1.42 and 1.78 ms jointly (`BenchmarkHeaderAndCertificate`). Nothing if the node has combined the same certificate |
| Copies that arrive together share one verification | Not measured alone |
| [Field arithmetic in doubles](heron-ed25519.md) | About 9 µs a transfer in batches of 64, which is about 1 ms a segment (computed) |

A node made 3.8 grid verifications for each block, so none is redundant; fewer need a change of grid.md. The cache of hashed messages, the reuse of a built or confirmed block's state, and snapshots once a slot were already there. Three fsyncs of the index remain on the path: before the offer, before `Certified` and before finality is reported. The block's own runs beside the transition.

**Found on the first network.** With 12 nodes, p50 was 0.28 s but p99 1.06 s. The signer sometimes proposed twice in one interval, so the slot's 16 segments ended up to 1.1 s early. With that fixed, and the faster Ed25519, one run gave p50 0.29 s and p99 0.48 s.

Three nodes on four cores took 12,000 transfers/s in 16 segments a slot, with p50 0.37 s (one run). Its p99 of 4.2 s came from starting the load in slot 0, which has no block.

## Fewer pairings and batches

**Method.** One network of heron nodes on four cores with 333 transfers/s, in which a wrapper started alternate nodes with each build. The figures are the kernel's CPU clocks over three slots of 16 segments, so they include the transfers.

| 24 nodes, ms a segment, one run | 8 nodes without a bank | 4 with one |
|---|---|---|
| No gossip of pushed segments | 22.0 to 26.1, median 22.6 | 38.7 to 44.8 |
| Also unverified sums, and batches to standby routes twice an interval | 19.4 to 20.2, median 19.7 | 31.9 to 32.3 |

The two changes were not timed apart. A node without a bank sends no batches, so its 2.9 ms are the two pairings and the verification that it defers as a standby. The plan of routes is now computed only when its inputs change.

| The 19.2 ms of its profile | ms |
|---|---|
| BLS: 2.65 grid checks, the header with its certificate, three hashes, routes | 7.2 |
| Ed25519 of 125 transfers | 2.6 |
| Applying them, the state root, the block's root and the index | 1.9 |
| About 110 frames, with TLS and sockets | 2.7 |
| Scheduler, monitor thread and garbage collection | 1.9 |
| Signers, certificates, fsyncs, peers and the rest | 2.9 |

So about 14.5 ms are fixed, without the signer, against a target of 12 with it. The cores were shared hyperthreads, on which that BLS work takes a third longer than its microbenchmarks add up to. Outside the cryptography no function takes over 0.3 ms.

**Timers of rounds.** Each frame scanned about 130 rounds for the earliest deadline, and each flush hashed every link's key. With a list of the rounds that have a timer, and one hash for each link and slot, the median fell from 17.3 to 16.7 ms (20 nodes in two members, nine for each build, one run). By a profile with callers, no pairing or hash is repeated: a check takes about 1.7 ms on these cores, and a hash 0.45.

**Keys by member.** Certificates consist of members' sums, so a member's keys are added once. A quorum's key of 600 groups took 219, 232 and 242 µs before, and 52, 47 and 45 after (`BenchmarkQuorumKey`, alternating), three times a segment. The keys are parsed at the start instead of in the first round.

**Submissions** were merged for up to 30 ms on a busy node, so a payment waited for later ones. They are now a group commit without a timer. At about 12,000 transfers/s on four nodes, both took 117 to 119 ms a segment (two nodes each, one run). The load generator limited that run, and 50,000/s was not measured.

**Changes that were not timed alone:** the attendance certificate is verified before the slot, and the parent's is not collected again, which had taken 7 ms of one traced initial build; the sorted list of 256 certificates is filtered first (0.13 ms of each status); a submission yields to the forwarder before its fsyncs; a route no longer reselects all links.

**What stays.** The specification requires each of the three fsyncs of the index, and together they take 0.3 ms of CPU time.

**Wrong guesses.**

- That building and confirming took the 45 ms from a segment's tick to its signature. In a trace the build took 0.5 to 2 ms, and the signature followed 3 ms later. The offset appears only with delayed links, whose one-way delay the peers' clock lags by.
- That a pushed copy could be dropped once any topic had accepted its header. A manifest has no transfers (`TestManifestAndPushOfALargeSegmentCompleteEachOther`).
- That a builder may stop a file at 4,096 transfers so that the segment is pushed. One of 4,164 took 500 ms to spread against 230, but FORWARD-5 requires the rest, and a conformance case refused the change.

## Found on 600 nodes

**A backup that had taken over got no transfers.** After the loss of a site, every heron bank's transfers were left out for a whole slot, in which a backup made 13 segments. The cause was found by reading. heron looked for the head's proposer only among the routes for the head's slot, but a backup's route is for a later one. It stayed a target only while the head state named it as that slot's backup, which its own first segment can change through `missed`. Any route of the head's proposer now gets each batch (`TestBackupThatHasTakenOverGetsTransfersByItsRouteForALaterSlot`).

**A node that stayed a segment behind finalized nothing,** since only the highest proof waits for its block. Another client showed that, and `TestNodeThatIsBehindFinalizesEachSegmentAtItsImport` failed for heron too until it had SEGMENT-FINAL-1.

## Silent partitions and restarts

Both faults were found by reading, and neither fix was timed on a network.

**A forwarding dial waited for the kernel,** which repeats a lost SYN after 1 and 3 s, and then for its timeout of 5 s and the redial delay. A timeout of two intervals would never connect over a slow route or with a slow resolver. Repeating whole handshakes would add to an overload. So only the TCP attempts overlap, one every two intervals, and the delay now counts from a dial's start. An open forwarding connection had no limit on unacknowledged data, so it resumed only with the kernel's next retransmission; it now has the links' limit. A handshake that hangs behind a proxy still takes 5 s.

**A restarted node could build before it had a link.** Its signer then signed a segment that reached nobody. Staying `syncing` until then is impossible, since only a ready node has links, and an empty answer would lose the slot of a signer with one node. The build waits instead, and the signer's own timeout takes it to another client (`TestRestartedNodeBuildsOnceItCanPush`).

## Overload

30 heron nodes on two cores, with 2 s slots and 333 transfers/s, got four busy processes each for eight slots. Finality lagged by up to eight slots, and was current four slots after the spike (one run). Nothing was changed for it.

## Stopping

After SIGTERM the node closes its API, reports `syncing` to its signers, and refuses builds. It first reported `syncing` on the API too, and the checker rightly found a syncing node with gossip subscriptions. For at most a second it goes on forwarding and publishing, until the head includes its queues and its last segment is certified. In one run of 12 nodes with 40 ms links, in which heron nodes were stopped in the middle of their group's slot, the slowest of 27,951 transfers took 0.68 s, with no view change. There is no run without the handover to compare with.
