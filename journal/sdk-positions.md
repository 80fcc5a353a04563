# Reading segments in the SDK

**Problem.** A slot of version 3 has several blocks. A review found three places that would lose one without an error: a list of blocks was complete if its first had the requested slot, a cursor continued at the next slot, and any proof of the request's slot was current.

**Decisions.**

- A list is complete if its first block is at the requested position, or is the initial segment of that slot. Otherwise the parent's header must be earlier. The second case goes beyond "only for an equal position": no segment of a slot can precede its initial one, and without it a node could never serve its `earliest_slot`, whose parent it lacks.
- A statement covers closed slots, but connects its balances by position, so a checkpoint in the middle of a slot gives the right ones. An account that is younger than the checkpoint has balance 0 there, which needs no later state.
- The slot before a gap in a node's history is not provably closed, because only a block of the gap could show it. The feed still reads all of its segments.

**Header requests.** The first version asked for the upper bound, 31 headers a slot. With one segment a slot, two short statements and a bundle then downloaded 1,518 headers where 768 are allowed. A request is now sized by the previous response's blocks per slot. Waypoints mark the end of each page of 256 blocks instead of a distance in slots, so a long range is read twice, not once for each page.

**A mistake.** `Freshness` first had a `String` method. `Account` and `FeedPage` embed it, and so printed as a slot and a time.

**Tests.** Restoring each of the three comparisons by slot fails, in that order, `TestNodeCannotOmitASegment`, `TestFeedBeginsAndEndsInsideASlot` and `TestProofOfTheRequestSlotIsNotCurrentInVersion3`.
