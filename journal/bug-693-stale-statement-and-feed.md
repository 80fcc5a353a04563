# Bug 693: `statement` and `feed` say nothing about a stale node

Found by an independent test of the bank's tools (model-labelled).

## How it showed

With one node, cut off and 30 slots behind, both commands omitted a settled payment and exited 0 without a warning.

## Cause

Both prove their output up to the node's latest proof, and neither checked that proof's age.

## Fix

`feed` without `--follow`, and a statement without an end, warn on standard error if `CheckAbsence` fails for 8 slots ago. They still exit 0: the output is correct up to its slot, and a failure would deny both to a bank without an own node in every stall.

## Test

`TestStatementAndFeedWarnOfAPartitionedNode` in `cmd/puddlewick` fails without the warning. The script requires a non-zero exit status, so this does not satisfy it.

## Cost

One sample of the nodes if the proof is more than 8 slots old.
