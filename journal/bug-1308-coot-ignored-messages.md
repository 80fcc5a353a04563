# 1308: coot had no limit on a member's ignored messages

**Found by** an independent test of the guards (model-labelled).

**How it showed.** `hostile/gossip_ignored_messages` failed. Each ignored message stayed in gossipsub's seen cache.

**Cause.** Only unvalidated bytes were limited. One member's 1,536 messages could also fill the shared queue of 1,024.

**Fix.** After 1,024 ignored messages in a slot, a member's further ones are dropped before the seen cache. The queue holds as many messages as all members may have.

**Test.** `TestIgnoredMessagesAreLimitedInEachSlot` and the conformance case, which failed before. The script is a copy that stays on the chosen node, with the same limit; it added 54 MiB in 120 s.

**Cost.** For the rest of that slot, the member's valid messages must come from another member.
