# Whether a segment's header can be checked more cheaply

**The problem.** Each segment costs a node a BLS check of its header (1.4 ms in heron's profile) and one of its parent's certificate (1.2 ms), although the node has verified another aggregate for the same data a moment before. Leaving out both, and the route's, gained 3.2 to 4.2 ms of about 24 in a trial that did not examine safety. Any such change touches validity, so it had to be decided with version 3.

Single-core times in µs: a BLS check 1,017, of which the hash to G2 is 237; one multi-pairing of two messages 1,484; an Ed25519 check 44.

| Option | Header and certificate, µs (computed) | Verdict |
|---|---|---|
| Two separate checks | 2,034 | Version 2 |
| One multi-pairing, with the parent's hash kept from its vote round | about 1,250 | Needs no rule: FC-IMPORT-5 and CRYPTO-BATCH-1 already allow it. Chosen |
| Later segments signed with an Ed25519 key that the first one names | about 820 | The key would have to be in the state. Evidence would need a second format that carries the delegation, and a backfill could not check a segment without its slot's first |
| No certificate in later segments; a voter checks its own copy | about 1,017, or 44 with the previous row | Unsafe as it stands. `justified_slot` would be a claim, by which a faulty proposer ranks its branch first, and which later blocks repeat as their vote's source. The safety proof needs every source to be certified |
| Skip the certificate's signature if the node knows a quorum for that data | about 1,017 | A block with a bad signature would be valid on some nodes and invalid on those that sync later |

**Decision.** Validity does not change. The delegated key would gain about 0.4 ms over the multi-pairing, a thirtieth of the 12 ms target, for a new kind of key and of evidence. The route's check is once a slot anyway.
