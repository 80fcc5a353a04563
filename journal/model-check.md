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
