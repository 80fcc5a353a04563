# Version 2 and the second wire version

## The problem
A bank waited 197 s although all the stake had voted a second after the proposal. Votes cost twice the import, so a second round could not simply be added. And reviews showed that quotas counted node keys, of which a member has any number. The three changes touch the same frames, so they were specified together and the wire broke once.

## Finality
Simulated p50 / p99 seconds, from the design study that preceded this work (10,000 slots, one seed):

| Option | Healthy | 30% down | Delays of 3-15 s | Verdict |
|---|---|---|---|---|
| A checkpoint each epoch (version 1) | 103 / 197 | 111 / 210 | 166 / 285 | Stays underneath |
| A checkpoint each slot | 10 / 13 | 13 / 39 | stalls | Misses 10 s |
| A finalize vote without the early lock | 10 / 13 | | | The fallback; not needed |
| A finalize vote with it | 4.6 / 7.4 | 6.1 / 26 | 68 / 162 | |
| **The same, skipping absent proposers** | 4.6 / 7.4 | 5.0 / 7.7 | 67 / 165 | Chosen |
| Four ranked backup proposers | | | stalls | Rejected |
| One round at 80% | | | | Unsafe with a third faulty |

## Decisions made while writing the rules
| Question | Options | Choice and reason |
|---|---|---|
| How does a genesis say "version 2"? | A key in `network.yaml`; a second shape of `Genesis` | The shape. Vectors, bundles and offline verifiers get only the SSZ bytes |
| The account allowance | A cap on a member's total; the number that it may still open | The second. The first needs a scan of all accounts at the upgrade |
| Frame limits, once the block limit can change | Follow the head state; the protocol maximum | The maximum, for requested blocks only, allocated as bytes arrive. A syncing node cannot know the limit of later blocks, and would ban correct servers |
| Who is a collector? | A period that all nodes derive from the network's size; each node announces its own | Announced. The chain has no directory of nodes, so derived periods differ, and a sender would send to nodes that do not expect it |
| Which nodes to link to? | Random known ones; the lowest hash of both keys | The hash. Early nodes know only the boot nodes, which would keep up to 585 inbound links. Its cost is re-dialling while the address book fills |
| Votes of a signer on a foreign node (development only) | Merge them into sums; send them singly | Singly. Two sums that overlap cannot be added, which loses votes |
| Sending transfers ahead of the block | Every holder to every node; the builder previews parts | Previews. The first needs 600 x 600 connections and downloads everything twice; previews reuse the part exchange, and the block reuses their parts |
| The body between builder and confirmer | Through the signer; fetched from the builder | Both: up to four parts go through the signer unhashed, which saves a round trip between sites at the standard load |

## Wrong guesses
- **A minimum set number stops retired keys.** It does not: they can sign handoffs of their own up to any number. PROOF-8 also compares the sets that the handoffs give.
- **Banning the origin of a bad vote is always right.** One signer with the wrong keystore would have made a member's nodes ban each other.
- **A node need not flush a complete round.** Then a slow member's links look silent and are replaced without end.
- **Forwarding early only adds.** After an empty slot, later nonces had used up the quota, and the proposer had only gaps.
- **A recent certificate is enough to become ready.** With a block final in every slot, restarted nodes were ready with a current head and a finalized block up to three slots old. Two 60-node scenarios failed P4, and SYNC-ROUND-2 now reads the peers' latest statuses.

## The review
A model that had seen only `spec/` read it for what a faulty member can still do. It found no way to finalize conflicting blocks, nine ways to delay or exhaust a node, six faults that need no adversary, and eight ambiguities. All became rules. The worst: one peer that invents a new head in each pass kept a restarted network syncing for good, and relayed sums for invented blocks used up a correct node's own quota of rounds. The clients' authors had started a few minutes before the review ended, so its corrections reached them as a second change.

The plan was to build the grid in one client, compare it, and only then specify it. It was instead specified first from the 600-process prototype's figures, and compared in heron afterwards ([heron-vote-grid.md](heron-vote-grid.md)).
