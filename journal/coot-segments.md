# coot: streaming, and a segment's CPU time

Timings are from a shared, busy machine, and indicative.

## Design

- A `SegmentRequest` tests its conditions again on one broadcast signal: a certificate, verified or queued transfers, a change of the chain, or its replacement. From version 3 on, every transfer that continues its account is includable, so the pool's test is exact and no segment is empty.
- The forwarder keeps a slot's encoded batches, and each connection has an index into them. Backups share those frames until a sender passes 1,024 transfers.
- A push is a topic of its own in the pool of accepted headers. As a duplicate on the topic `block`, its gossiped copy would not have been relayed.
- Overlapping submissions used to wait up to 50 ms for a common batch. A streaming node first waited 10 ms, and now does not wait; neither change was measured by itself.

Four nodes at 12,000 transfers/s with 6 s slots, one run each:

| | CPU time a transfer, µs | Mean time to finality, s |
|---|---|---|
| One segment a slot | 19.5 | 3.60 |
| 16 segments | 20.7 | 0.29 |

## Where the time goes

24 nodes of 8 members, 333 transfers/s, 125 a segment; the merged profiles of 16 nodes that serve no bank, before the changes below.

| | ms a segment |
|---|---|
| 5.3 pairing checks: header, two own sums, two certificates, sometimes the parent's | 4.9 |
| Hashes to G2, subgroup checks | 1.4 |
| Ed25519 | 1.95 |
| System calls | 1.1 |
| SHA-256 of the state and the transfers | 0.65 |
| Garbage collection and the scheduler | 0.9 |
| The rest: TLS, gossip, encoding, the transition | 3.3 |

## Changes

| Change | Before, µs | After, µs | Gain a segment, ms (computed) |
|---|---|---|---|
| One multi-pairing for the header and the parent's certificate | 1,950 | 1,220 | 0.7 where the certificate differs from the node's own: about 40% of segments with 8 members |
| A variable-time map to G2, whose square root takes two powers in Fp | 430 | 320 | 0.35 |
| Digits of 4 bits in short Ed25519 batches: 125 signatures | 1,030 | 850 | 0.2 |
| The same lets batches use AVX-512 from 16 signatures, not 48: at 24 and 48 | 400, 750 | 320, 490 | Only on nodes that verify forwarded transfers |
| Concurrent copies of a header share one check | | | None seen on this network |

With both builds in one network, eight nodes each and then swapped, a segment took 19.1 against 18.0 ms, and 22.5 against 21.4. The machine was busier than for the profile's 14.2 ms. **The target of 12 ms was not reached.** Four of the remaining five checks are required by GRID-FLUSH-1 and GRID-CERT-1.

Digits of 4 bits lose from about 250 signatures on. Two options were not tried. Keeping a message's pairing lines would save about 4% of the pairings' time (computed from the profile). A pairing on AVX-512 would put new curve arithmetic in place of a reviewed library.

## Fewer pairings, copies and wake-ups

These figures are from four cores of a busy Intel machine, on which a pairing check takes over 2 ms, and are not comparable with those above. Four builds shared one network of 30 nodes and 3 members at 333 transfers/s, with 15.6 segments a slot and a p99 of 0.68 s. Medians of six or seven nodes without a bank, over five slots of one run:

| Build | CPU time a slot, ms | Gain a segment, ms |
|---|---|---|
| All changes | 254 (248 to 274) | |
| With own sums verified (SEGMENT-SUM-1) | 297 (289 to 344) | 2.8 |
| With backups verifying their copies at once (SEGMENT-FORWARD-1) | 263 (251 to 324) | 0.5, within the noise |
| Without clearing the vector registers before SHA-256 | 265 (254 to 301) | 0.7, within the noise |

**A node alone takes 16 ms a segment there, with its 125 transfers, so the target of 12 ms with the signer is still missed.** In the profile BLS is about 40%, Ed25519 13%, the state 8%, and sockets with the scheduler 15%. Three pairing checks a segment remain.

| Change | Measured by itself |
|---|---|
| No gossip for a pushed segment | Copies of a block fell from 5.4 to 1.6 a node. In those two runs of 30 nodes, which also differed in the sums and the forwarding, a segment fell from 40 to 31 ms with the signer and the banks |
| Clearing the vector registers | After Go has preempted a thread, a SHA-256 of 64 bytes took 20 µs instead of 0.25 until something cleared them. It now takes 0.25 |
| Adding keys by member | 405 signers of 600: 2.52, 2.45 and 2.62 ms a check against 2.35, 2.39 and 2.31 |
| Hashing the state during the signature checks; fewer updates of the forwarder's targets; collecting the attendance before the slot; upkeep a third into the slot | Not measured |
| One thread below 4,096 hashed items | Not measured. On saturated hosts, two bank nodes needed 600 ms for a segment of 1,400 transfers. An import then forked and joined about 20 times, and each join can wait for a preempted thread; that this was the cause is an inference |

A 10x burst on 12 nodes with 40 ms links had a p99 of 1.25 s, and an import took 13 µs a transfer. At 50,000 transfers/s on one core a node, one run each, the time for 2,000 transfers was 34.4 ms before these changes and 34.3 after most of them. The busiest core was at 90% and the generator saturated: the backlog grew by 1.7% before and 3.4% after, so **the second run did not count as sustained.**

What went wrong on the way:

- A backup built its view change, for up to 1.9 s, while it imported the proposer's large segment. Its wait now restarts.
- A node a second behind finalized nothing, since each newer waiting proof replaced the older. Keeping them all in the chain broke the fork choice vectors, so the grid delivers a proof again (SEGMENT-FINAL-1).
- An invalid vote in an unverified sum stayed marked as sent, so its valid replacement was never flushed. The first test of SEGMENT-SUM-1 found that.
- `hostile/direct_flood` failed on loaded cores. The send buffer took about 100,000 answers (computed) before SERVE-8 closed a signer that did not read, and the test's other connection timed out meanwhile. On a core shared with ten busy loops, the case failed with the default buffer and passed twice with 128 KiB.

## A set change was verified many times

In `set-change.yaml` on a mixed network, coot took 47 ms a segment and the other clients 33 and 34. It verified each proof of possession singly, and again at every check of the operation: about 8 s of CPU time a node for one new group. It now verifies them in batches of 32 and remembers the result (`TestPossessionsAreVerifiedInEveryBatchAndOnlyOnce`). A second run gave 38 ms, against 40 and 38.

## A failed measurement

Three scenarios at once, at a load average near 100, missed their shares of same-slot finality. In three more the nodes started after genesis and never became ready. The first three and two of the others passed when they were repeated one at a time.

## Three delays after faults

Each has a unit test. None was timed on a network.

- **An orphaned transfer still counted as sent** (SEGMENT-FORWARD-1.3), but only if the including block and the reorg both came between two uses of the pool, which follows the head lazily. Otherwise the transfer had left its queue, and returned from the log as unsent. The view now names the orphaned head, and if the pool never followed it, all queues count as unsent. Doing that at every reorg would be simpler, but would send whole queues twice after each view change.
- **A connect in a silent partition** waited for the kernel's retransmissions until its timeout of 5 s. A timeout of `2 * I` was rejected, because no route with a longer round trip could ever connect. A further attempt now starts every `2 * I` beside the earlier ones. An open forwarding connection had no timeout for unacknowledged data, so TCP's backoff could outlast the partition by the partition's length; it now has one of half a slot. That timeout is the socket option that links use, and has no test of its own.
- **A restarted node could get a proposal before it had links or a mesh.** Delaying the ready status would break SERVE-1, and needs a timeout for nodes whose links cannot open. Instead the node pushes its uncertified block to each member's first link as that opens. A block of over 12,288 transfers is never pushed, and still depends on gossip and on the peers' fetches.
