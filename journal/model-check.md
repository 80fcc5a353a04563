# The model check

## Problem

Several clauses of the voting rule look removable, and no test of an implementation shows that the rules themselves are safe. The check had to be exhaustive, run in `go test`, and test the rule that ships instead of a copy.

## Design

Exploring interleavings of messages explodes at once. Two observations avoid it. Given the block tree, an honest signer's possible histories depend on no other signer. And the adversary controls delivery, so it can pick any history for each. The model therefore enumerates trees, computes one signer's histories once for each tree, and tries every assignment of histories to signers with bit masks.

Three reductions keep that small. They were written together, so we have no figure for each alone.

- A history that another includes is dropped, since an extra vote only helps the adversary.
- A tree whose own certificates no assignment can produce is not extended.
- At the last level, histories are computed only if the tree has two blocks that could contradict each other.

Empty slots are not enumerated: a block without votes or children is the same thing.

The histories come from `protection.State.RecordVote`, the function that the signer calls. A mutation edits the exported state around that call, so the production code has no switch for it. The model finds checkpoints by parent links and the rule finds them in `recent_roots`, so the one also checks the other. The model clears `last_rank` after each vote, which shows that safety does not rest on it.

A mutation must produce two finality proofs that conflict, not merely break the stronger claim that the proof uses. The test also fails if no tree reaches a finality proof or a promotion, so the check cannot pass by being empty.

## Results

`spec/proofs.md` has the bounds. The default bounds take 2.7 s on 32 cores and 22 s on 2; one more block in every model took 11 minutes on 6 shared cores. Seven blocks are the least that would do: forgetting `break_slot` first fails at exactly seven (K = 2), so a smaller bound would accept that rule.

We expected the set-change mutations to need six or seven blocks. They fail within four or five. The counterexample for "a quorum of `active` only" is the least obvious: one branch promotes the new set, the other leaves it pending, and each set finalizes its own.

An earlier estimate had signing resume within 5 slots of a clock correction. Our fence model lets honest peers be a slot ahead, and counts from the correction to the first slot that can be signed; the worst case is then 8: 1 for the peers, 4 for the tolerance, 2 for the fence and 1 for the next slot. The documents state 8.

## Finalize votes

A history gained a third mask, and a signer two more calls of the shipped code, `RecordEarlyLock` and `TakeLockedVote`. The adversary may report any block as certified, so safety does not rest on that report. Proofs are ordered by the shipped `GetHorizon`. Giving interchangeable signers their histories in ascending order paid for the extra states: the version 1 bounds still visit the same 308,699 trees, and both versions together take 6 s on 32 busy cores, against 4 s for one before.

The 11 mutations of the finalize vote each finalize conflicting blocks within 2 to 5 blocks, and the two of the horizon misorder proofs within 2.

## No permanent halt

An early lock can outlive every block that satisfies it, so safety alone proves too little. The reductions above do not carry over: a signer with fewer votes can be the one that refuses, and the rank condition matters. This check keeps every state. For each assignment it tries each finalized block, head and highest certificate on which the honest nodes can converge, and then runs honest slots with the Byzantine group silent: at once or past the age limit (scaled to 2), with and without a restart of everything. It requires a block proof and an epoch proof for new blocks.

| Bounds | Recoveries for each K in 1..3 | Slots to a block proof |
|---|---|---|
| Restarts and equivocation, 3 blocks | 1.0 million | at most 4, three of them the fence |
| Two sets, 4 blocks | 11 million | 4 |
| Restarts, 4 blocks | 144 to 171 million, over a minute each | 4 |

We expected four blocks to fit `go test`; the count was 15 times our estimate, so the default is three. Each of six mutations halts within 2 blocks. One is ours: deleting a certificate when its block is finalized halts with a single block.

The nodes' rules are a model here, not shipped code, and a stranded certificate is due at once. The simulator's `locks` profile runs the real ones.
