# 1305: one node's endless feed stopped payments

Found by an independent test of the guards (model-labelled). A node answered with empty pages, each one index further, and a new outbox paged for ever.

**Cause.** Any progress of the cursor was accepted.

**Fix.** A search may take 64 pages more than it advances in slots. Then the node is left. A correct feed can be that dense, so if every node fails, the outbox reads proved blocks in place of those pages.

**Test.** `TestEndlessFeedStopsNoPayment` failed before, after 6,000 pages. The script passes, with 64 pages and 1.7 s.

**Cost.** A member with over 64,000 other transfers before a missing one, at over 1,000 a slot, costs 64 needless pages at each node. This was not timed.
