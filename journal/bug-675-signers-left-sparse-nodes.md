# Bug 675: in a stall, signers left working nodes for cut-off ones on a large network

Found by an independent test of the core (model-labelled). It is what remained of bug 580.

**How it showed.** With 40 members and ten peers, 56 of 56 affected signers moved to a site whose head was 50 to 100 slots old. With 70% of the stake running, nothing was finalized in 40 slots.

**Cause.** A working node with ten peers samples under three fifths of the stake, so it counted as isolated. A node without blocks dials every member, and did not. Small test networks sample every member.

**Fix.** Without a much later certificate, a signer never prefers a node whose head is both older and outranked (SIGNER-NODES-1).

**Test.** `TestNodesWithBlocksAreNotLeftForNodesWithout` failed before. The script, on 52 nodes, now has finality after 3.1 slots.

**Cost.** A signer on an isolated branch stays there until the other nodes have a block at least as recent as its own.
