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
