# Answers within the open slot

**Problem.** On version 3, `account show`, `feed` and the registry commands waited up to a slot (5.6 and 6.1 s in two consecutive calls), and took milliseconds on version 2. They need to know that nothing finalized before the request is missing ([bug 905](bug-905-old-answers.md)). A proof shows that only if it was made after the request, or promises that nothing can become final until later. Version 2's one block a slot was that promise. A segment makes none: its child may be certified 15 ms later, and no signed value tells when in its slot it was made.

**No design is both as safe and as fast without changing the nodes.** On an idle chain the signers sign nothing between two segments, so a node that hides the next one looks exactly like an idle chain.

| Option | Why not |
|---|---|
| Wait for a segment after the one that the node had at the request | The node can replay two old segments in turn |
| Take the time from a segment's number, with voters that enforce the pacing | The number lags the clock once an interval is skipped, so it never helps an idle chain |
| Ask one node of each member | A node can be cut off from its own member's signers, whose locks are what counts |
| Send an own transfer, and read at its block | Sound. But a reader has no key, and a query would use a nonce and appear in the feed |
| A keyless barrier entry with the reader's random bytes, on the path of transfers | Sound, and the smallest change of the protocol. It changes the transition, pool and forwarding of three clients and every reader of blocks, and an idle network pays a segment for each read |
| A read index, as in Raft: signers with two thirds of the stake sign a nonce with their highest lock | Sound, and free while nobody reads. It is a third vote round in three clients and the signer |
| A lease: a header has its interval's index, and voters refuse it before then | An idle slot needs empty segments, which cost the idle network's CPU time |

**Decision.** Two levels.

| | `CallRecent` | `CallCurrent` |
|---|---|---|
| Needs a proof | Of the request's slot, at or after every sampled node's head and every proof that the process has verified | That closes the request's slot |
| Is current if | One sampled node is correct and timely | The clock is right |
| Otherwise lacks | Less than a slot; `complete_until` says from when | |
| Used by | An account that exists, `account list`, a feed, a pin, `governance status` | Every "not found", statements, audits, checkpoints, and whatever precedes a signature |

The first version gave the other nodes 100 ms after the first answer. That would have ignored a node at another site, whose TLS handshake takes longer, exactly when the own site is cut off. Each now has 1.1 s, which a silent node adds to a command.

A head is unproved, but a false one only delays the answer until the slot closes. The wait for a head's proof polls after 10 ms and doubles that, since 200 ms would be most of the answer's time. `transfer status` concluded "not found" from an account's nonce, and so had to move to `GetCurrentAccount`.

**What it gives up.** With every sampled node cut off or lying, `is_current` can be true for an answer that is up to a slot old. `--wait-for-closed-slot` restores the strict level.

**Gain.** `account show` on an idle network of three nodes with 6 s slots took 31, 44 and 56 ms, on shared cores.

**Tests.** `TestRecentAnswerReachesTheHeadOfAnyNode`, `TestRecentAnswerIsNotOlderThanAVerifiedProof`, `TestRecentAnswerDoesNotWaitForTheNextSlot` and `TestStrictAnswersWaitForTheProofThatClosesTheirSlot`.

**Superseded.** `CallRecent` was removed for [bug 1015](bug-1015-unproved-current.md).
