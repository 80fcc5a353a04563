# Bug 412: a member that cannot be dialled missed certificates

**Found by** `finality/no-inbound-member.yaml`. A review of the journal (model-labelled) then noticed that the file had lost the expectation that it failed.

**How it showed.** A member none of whose nodes can be dialled was missing from three certificates in a row. Four cost it its slots.

**Cause.** A builder asks only its links for sums (GRID-PROPOSER-1). Such a member dials two nodes of each other member, and the remaining ones cannot dial it.

**Fix.** A node that no foreign node has dialled now also dials each node that a route names (GRID-LINK-1, item 3). It costs that node a link to each foreign builder of the last 32 slots.

**Tests.** The conformance case `grid/route_links` failed on all three clients before the fix. The scenario has its expectation back. Each row is one run on a busy machine:

| File | Programs | Certificates without the member |
|---|---|---|
| `no-inbound-single-member` | Before | 3 of 53, all from one proposer |
| `no-inbound-single-member` | After | 0 of 53 |
| `no-inbound-member` | After | **2 of 52** |

The second run still **failed** another expectation: `same_slot_finality_share` was 0.96, against 1. In slots 4 and 7 the votes took up to 1.4 s of the 2 s slot. Other work was loading the disk and the cores, which is the likely cause but was not shown.

**What remained.** We expected the fix to pass `no-inbound-member.yaml`. But that file also makes one node of another member unreachable, and the two certificates are in the two blocks of that node's group. Neither side can dial the other. A fix needs the builder's own nodes to pass foreign sums on, or a signer to prefer a builder that can be dialled.

**Second fix.** A node tells its signers when nobody has dialled it (SERVE-14), and they then build through another (SIGNER-NODES-3). `no-inbound-member.yaml` had one certificate without the member in a run before, and none in two after. It passes on cores of its own. `TestNodeThatCannotBeDialledBuildsLast` and the conformance case `grid/reachability` test the two sides. The same runs showed [bug 985](bug-985-no-transfers-without-inbound.md).
