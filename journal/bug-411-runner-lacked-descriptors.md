# Bug 411: `crash-between-votes.yaml` failed at its full size

**Found by** a review of the journal (model-labelled).

**How it showed.** Its only run on 120 nodes had a `block_share` of 0.667 and no finality within a slot. The runner then refused that size.

**Cause.** The runner relayed every connection between nodes itself, which exceeded its descriptors. A failed accept stopped a listener silently.

**Fix.** Each node's relay is a process, and its failure fails the run. The unchanged scenario then passed on 120 nodes with spare cores. It had failed once more on saturated ones (bug 403).

**Test.** `TestDelayNeedsNoSocketsInTheRunner`. Its first scenario expected no finality from slot 4. That was wrong: a devnet's signers dial four nodes directly, so blocks are finalized until the nodes return to syncing. The window now starts at slot 6, and the scenario fails without the delay. A second reader (model-labelled) agreed, and asked for slots of 2 s.

**Cost.** One more process for each node, in scenarios with a relay.
