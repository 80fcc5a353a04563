# Bug 225: a signer without its record voted twice

Found by an independent test of the signer (model-labelled).

**How it showed.** A signer votes twice for one slot and is convicted, after a lost record, a wrong clock of its own and a delayed link. The peers' clocks are right, so A2 holds.

**Cause.** A link's delay puts `peer_slot` behind, so it confirmed a clock that was behind too. The model had no delay.

**Fix.** The fence also uses the nodes' own clocks (frame 45) and the agreed head, and without a record it is at least `peer_slot + 6` (SIGNER-FENCE-1). That margin at every start would delay each recovery by four slots. Signing only up to `peer_slot + 1` would stop all blocks under a delay of two slots.

**Test.** All three cases of `TestFenceCoversDelayedLink` voted twice before. The model now has delays of up to 12 slots, and signs twice without either new term. The script and its control pass. A second reader (model-labelled) found neither the record nor the fence weakened.

**Cost.** A signer without a record skips six slots instead of two. With an old record, wrong clocks on the signer and all its nodes, and a delayed link together, only the head protects it; A2 says so.

## heron

heron's part is the node's own clock in `NodeClock` (bug 212). It has no test of its own in heron; the simulation runs the signer against it.

## coot

coot now reports its own clock in `NodeClock` (see bug 212); the rest of the fix is the signer's. The script and its control pass.

## teal

The cause is in the signer. teal's part is to send `NodeClock` before each status, with the clock stake measured against the same reading, taken after any fsync. Test: `TestClockStakeCountsTheShareOfAMembersCurrentNodes`, seen failing with the fix taken out. The script passed before the clock stake was weighted by nodes; its control was not run.
