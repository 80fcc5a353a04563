# Bug 642: a node that lags steadily is never left

Found by an independent test of the bank's tools (model-labelled).

## How it showed

The first node proved finality 12 slots late, at a steady pace. The gateway stayed with it, a payment took 25 slots, and another account paid the UETR meanwhile.

## Cause

The pool compared nodes only after a slot without progress.

## Fix

It also compares them once a slot while the node's finalized slot is more than 3 slots behind the clock.

## Test

`TestNodeWithASteadyLagIsLeft` in `sdk` fails without the fix. The script passes: health is 200, and the second account gets 409.

## Cost

One status query to a sample of the nodes in each slot in which finality lags.
