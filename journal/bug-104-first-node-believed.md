# Bug 104: the first node was believed about a stall

Found by an independent test of the outbox and the gateway (model-labelled).

## How it showed

Another member's node, listed first, withheld later proofs. A new outbox took that for a stall, missed a finalized UETR, and paid it from another account.

## Cause

`--own-nodes` and `Options.OwnNodeCount` defaulted to 1.

## Fix

The default is none, and every command with `--node` has the option. A node's `member` in `node/identity` is unsigned, so it cannot replace the bank's word.

## Test

`TestFirstNodeIsNotOwnByDefault` in `sdk/outbox` fails without the fix. The script passes. On development networks with 1 s slots, in a stall and on version 1, a new gateway with `--own-nodes 1` on each of the three clients acknowledged a payment within 0.03 s, answered 404 for an unknown UETR, and was healthy. Each payment then settled once.

## Cost

Without the option, the stalled gateway answered 503 until finality resumed. On version 1 with 4-slot epochs its acknowledgement took 7.5 s, and an unknown UETR got 503. A bank must set the option.
