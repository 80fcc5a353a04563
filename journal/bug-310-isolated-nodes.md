# Bug 310: a signer stayed on nodes that were cut off

**Found by** an independent test of consensus (model-labelled).

**How it showed.** A signer's three preferred nodes were cut off together. It voted for none of 30 finalized blocks, although it could reach its member's other nodes.

**Cause.** `getHealth` compares the open connections only with each other.

**Fix.** SIGNER-NODES-1 calls a node isolated if it has had no certificate for over four slots and its `NodeClock` reports under two thirds of the stake. The signer then searches within its handshake budget, and prefers a node that is not isolated. The voting rules are unchanged.

**Test.** `TestIsolatedNodesAreReplaced`, with and without blocks on the isolated branch, and `TestSearchAmongIsolatedNodesBacksOff`. Both failed before the fix.

**Cost.** While under two thirds of the stake is reachable, a signer with spare nodes makes four handshakes for each client, and then one in eight slots. Nodes of 0.2.0 report no stake, and are never taken as isolated.

**Second attempt.** An independent test of the readiness fixes (model-labelled) cut off a site with nodes of both members, whose clock stake stayed high. A node with two blocks that are over four slots past its certificate now also starts the search, which therefore runs in every stall (but see bug 580), and the share is three fifths (bug 536). That still failed the script, because a lone signer makes few blocks, so 32 slots without a certificate count too. `TestNodesOnUncertifiedBranchAreReplaced` and `TestNodesWithoutBlocksForAnEpochAreReplaced` failed before.

**Rejected.** The certificate's age alone would start a search in every run of empty slots, which `TestHealthySignerDialsOnlyOnce` forbids. A search alone is not enough either: the first better node lacks the agreed head, and so ranked below the isolated one.
