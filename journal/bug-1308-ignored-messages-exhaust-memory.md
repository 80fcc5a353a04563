# 1308: ignored messages took a node past its memory limit

**Found by** an independent test of guards (model-labelled).

**How it showed.** It was listed as unconfirmed, because the script's flood moved to other nodes once they had dialled its peer. With that peer's listener closed, teal gained 420 MiB in 20 s.

**Cause.** An ignored message costs no score, and enters the seen cache.

**Fix.** GOSSIP-6: after 1,024 ignored messages in a slot, a member's further ones are dropped before that cache.

**Tests.** The case `hostile/gossip_ignored_messages` failed without the fix. Both versions of the script pass.

**Cost.** Such a member's valid messages must come from another peer for the rest of the slot.

Each client's fix, tests and figures: [heron](bug-1308-heron-ignored-messages.md), [coot](bug-1308-coot-ignored-messages.md), [teal](bug-1308-teal-ignored-messages.md).
