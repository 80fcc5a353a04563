# The fixed cost of a segment

**The problem.** Every node and signer handles 16 segments a slot. The target for their fixed cost is 12 ms, from 24 to 31. It sets how many segments a shared machine can make, and each millisecond delays a host of 15 nodes by five.

A profile of all processes of 120 nodes, at 43 ms a segment with its transfers and the slot's work: BLS 32% of a node, our Go code 22%, Ed25519 11%, TLS and sockets 9%, the scheduler 6%, libp2p 6%, SHA-256 4%, HTTP, garbage collection and the store 3% each. The signer added 12%. The figures below are from a shared 2.1 GHz Xeon; [benchmarks.md](../docs/benchmarks.md) has the current one.

| Change | Gain for each segment |
|---|---|
| A member's sum is sent unverified (SEGMENT-SUM-1), and backups get and verify transfers twice an interval | 22.6 to 19.7 ms in [heron](heron-streaming.md), and 41.8 to 31.9 for a bank's node. Two pairings of 6.5 |
| A pushed segment is not gossiped | 4.2 to 4.7 copies of a block became 1.4 to 2.1. Its CPU time was not measured alone |
| The next proposer collects again only for a slot's first segment | Two or three pairings a slot at most nodes, and 7 ms of one traced initial build |
| The signer drops the reports of finalized segments, and signs votes uncompressed | 4.3 to 3.8 ms (two pairs of runs side by side, 15 nodes) |

## Why an unverified sum is safe

A collector verifies the total, and no term is used by itself, so no invalid certificate can result. The check before sending served only to assign blame: a collector banned the sender of an invalid sum. Simply leaving it out would let one buggy client, which forwards a damaged vote, get every node of its member banned. So an unverified sum has its own frame. An invalid one costs no ban; the collector refuses that member's unverified sums for 32 slots and says so, and the member verifies again. A faulty member thus causes one search for invalid terms in 32 slots, and can at worst bring back the old cost. Initial segments are always verified, so attendance does not depend on any of this.

## Why the push needs a fallback

A member's two receivers may both be in a lost site, whose links stay open for two slots. With 30% lost, nearly every other member is needed. The builder therefore gossips a segment that gets no certificate within an interval. That timeout scales with the slot's initial segment, which is always gossiped; one that scaled with the pushed segments would grow with each failure.

## What remains, and the options that lost

A node still verifies two certificates and a header with its parent's certificate, and hashes three messages: 7 ms on that machine, with 1.5 for the signer's two signatures. About 110 frames take 2.7 ms. No other function takes over 0.3 ms.

The target is missed. In small networks a node's fixed cost is 13 to 16 ms, and its signer's 3 to 4. On a machine with 120 or 600 nodes a further segment costs 27 to 40 ms; we suspect cold caches, and have not shown that.

| Option | Gain (computed) | Why not |
|---|---|---|
| One vote a segment, which also finalizes its parent | 3.9 ms | It adds an interval to every transfer: 1.10 s against 0.83 in simulation |
| No certificate in a later segment | 0.55 ms | A block's rank would rest on its proposer's word |
| An Ed25519 signature for later headers | 0.5 to 1 ms | Evidence, stored history and checkpoint sync all verify the header's BLS signature |
| Believe a certificate that an own node of the same client has verified | 2 ms with 15 nodes a member, none with 3 | One compromised node could make its member's others report false finality |
