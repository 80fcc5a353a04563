# Bug 640: a second payment when own nodes are cut off with another member's node

Found by an independent test of the core (model-labelled).

## How it showed

Three own nodes and one node of another member lost their peers. 30 slots after a payment had settled elsewhere, the gateway answered 404, and paid it again from another account.

## Cause

`reached_stake` counts a member's whole stake for one peer, even one that is cut off or has diverged.

## Fix

An own node confirms a stall only if its `participation` also shows more than a third of the stake voting.

**Open:** that answer has no age. In a stall a node polls every fourth slot and needs two observations, so by GRID-ABSENT-1 votes count for up to nine slots. They count longer if the cut-off side makes no block and the other member's signers stay attached to its node. The 8 slots after a due proof do not cover that. A fix needs the time of the votes from the nodes, and a poll in each slot.

## Test

`peers_without_votes` of `TestCheckAbsence` in `sdk` fails without the fix. `TestSitePartitionedAsAStallEndsConfirmsNoAbsence` is the expected failure. The script passes with a cut-off site and with a diverged client: 503, and one payment.

## Cost

While two thirds of the stake do not vote, there is no negative answer and no submission. Each check without a current proof costs one more request to each own node.
