# coot: streaming, and a segment's CPU time

Timings are from a shared, busy machine, and indicative.

## Design

- A `SegmentRequest` tests its conditions again on one broadcast signal: a certificate, verified or queued transfers, a change of the chain, or its replacement. From version 3 on, every transfer that continues its account is includable, so the pool's test is exact and no segment is empty.
- The forwarder keeps a slot's encoded batches, and each connection has an index into them. Backups share those frames until a sender passes 1,024 transfers.
- A push is a topic of its own in the pool of accepted headers. As a duplicate on the topic `block`, its gossiped copy would not have been relayed.
- Overlapping submissions used to wait up to 50 ms for a common batch. A streaming node waits 10 ms; that change was not measured by itself.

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

## A set change was verified many times

In `set-change.yaml` on a mixed network, coot took 47 ms a segment and the other clients 33 and 34. It verified each proof of possession singly, and again at every check of the operation: about 8 s of CPU time a node for one new group. It now verifies them in batches of 32 and remembers the result (`TestPossessionsAreVerifiedInEveryBatchAndOnlyOnce`). A second run gave 38 ms, against 40 and 38.

## A failed measurement

Three scenarios at once, at a load average near 100, missed their shares of same-slot finality. In three more the nodes started after genesis and never became ready. The first three and two of the others passed when they were repeated one at a time.
