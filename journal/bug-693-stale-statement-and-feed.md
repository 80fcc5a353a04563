# Bug 693: `statement` and `feed` say nothing about a stale node

Found by an independent test of the bank's tools (model-labelled).

## How it showed

With one node, cut off and 30 slots behind, both commands omitted a settled payment and exited 0 without a warning.

## Cause

Both prove their output up to the node's latest proof, and neither checked that proof's age.

## Fix

`feed` without `--follow`, and a statement without an end, first confirm the end of the chain as of their start, by the rule of every other negative answer, and then use a node that proves it. If that fails for 8 slots, they exit 1. The statement writes nothing, and names the `--to-slot` that works. The feed still lists what is proved, because its cursor loses nothing.

The first attempt only warned, and tolerated 8 slots. A script that reads the exit status still booked an incomplete statement.

## Test

`TestStatementAndFeedFailWithAPartitionedNode` in `cmd/puddlewick` fails without the fix.

## Cost

Both commands wait for the current slot's proof. Without `--own-nodes` they fail in a stall, and on protocol version 1 after an empty checkpoint slot.
