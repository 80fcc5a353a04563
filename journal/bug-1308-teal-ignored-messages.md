# 1308: ignored gossip took teal past its memory limit

**Found by** an independent test of the guards (model-labelled), and then not confirmed in three runs.

**Why it came and went.** The scripted member announces its real address and writes on its newest connection, so the flood moved to whichever node dialled it. In one such run teal ignored 9 routes. With that member's listener closed, the bug showed at once: 420 MiB in 20 s, for 830,000 routes.

**Cause.** By gossipsub's source, each new message has an entry in the seen cache and a delivery record of the score, and both are swept only once a minute. Nothing limited a member's ignored messages.

**Fix.** After 1,024 messages of a member that were not accepted in one slot, the rest are dropped before the seen cache (GOSSIP-6).

**Test.** `TestIgnoredMessagesAreLimitedForEachMember` failed without the fix. The adapted script adds 32 MiB in 120 s, and the node goes on finalizing.

**Cost.** For the rest of that slot the member's valid messages are dropped too. Other members' copies still count.
