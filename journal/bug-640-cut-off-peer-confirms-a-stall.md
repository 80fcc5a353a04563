# Bug 640: a second payment when own nodes are cut off with another member's node

Found by an independent test of the core (model-labelled).

## How it showed

Three own nodes and one node of another member lost their peers. 30 slots after a payment had settled elsewhere, the gateway answered 404, and paid it again from another account.

## Cause

`reached_stake` counts a member's whole stake for one peer, even one that is cut off or has diverged.

## Fix

An own node confirms a stall only if more than a third of the stake has voted for a block of a slot after the request. Nodes report that as `voted_slot` (GRID-ABSENT-3), and poll for each new head. A signer votes only with a source at or above its lock, and signs a finalize vote only for its lock. So at the request, no quorum had voted to finalize a block above the head's `justified_slot`.

That leaves the blocks up to `justified_slot`: a partition can begin when only one side has assembled their proof. The pool downloads them. A lookup of a UETR in them is inconclusive, and no other account of the member sends it. Statements, feeds and account lookups still end at the last proof.

## Tried and rejected

- The first fix required more than a third in `participation`. That answer has no age: votes counted for nine slots, or more without a block. The test remains, because it ends the wait sooner.
- Votes for the request's own slot are not enough. That block can be finalized elsewhere before the request.
- Refusing every answer while a certified block is unfinalized is simpler, but stops all payments in every stall that begins between the two rounds.

## Test

`TestSitePartitionedAsAStallEndsConfirmsNoAbsence` in `sdk`, `TestUETROfACertifiedBlockIsNeitherDeniedNorPaidAgain` in `sdk/outbox` and `TestQueryInAStallWaitsForTheNextVotes` in `internal/gateway` fail without the fix.

## Cost

In a stall, a negative answer waits for a new block and its poll, and a submission usually for two. The first one downloads the certified blocks. Nodes without `voted_slot` confirm no stall. While two thirds of the stake do not vote, there is no negative answer and no submission (bug 689).

On four real nodes with 1 s slots and two signers paused, in one run with a gateway on each client, a 404 took 2.3 s and an acknowledgement 3.9 s. On protocol version 1 they took 2.9 s and 10 s. On 0.2.0 nodes everything worked until the stall. In it, queries and health got 503, and the queued payments settled once after it.

## coot

coot reports `voted_slot`, which outlasts a period of syncing, and polls for each new head (GRID-ABSENT-3). `TestVotedSlotFollowsEachHeadWithOverAThirdOfTheStake` fails with the old polling interval. Cost: in a stall with blocks, a sum request to each member in every slot instead of every fourth.

## heron

heron reports `voted_slot`, and polls each new head in a stall (GRID-ABSENT-1 and 3). `TestVotedSlotFollowsEachHeadThatOverAThirdVotesFor` fails with the added polls taken out. Cost: in a stall, up to one poll a slot instead of one in four.

## teal

teal reports `voted_slot` (GRID-ABSENT-3), and without a certificate polls at each new head. `TestVotedSlotFollowsEachNewHeadThatMoreThanAThirdVotesFor` fails without those polls. Cost: in a stall, one sum request to each member for each block, instead of in every fourth slot.
