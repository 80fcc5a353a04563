# Bug 120: 404 for a settled payment while the node was syncing or cut off

Found by an independent test of the banks' recorded requests under faults (model-labelled).

## How it showed

A gateway answered 404 and `not_found` for finalized payments. On the minority side of a partition its health stayed 200.

## Cause

A lookup accepted a finality proof of any age.

## Fix

A lookup that finds nothing asks `CheckAbsence`, with the time of the request. The health check and the end of `/v1/incoming` ask it with a time 8 slots earlier, so that they do not fail at each missed slot.

## Test

`TestNodeThatIsBehindDoesNotShowThatAUETRIsUnknown` in `sdk/outbox` fails without the fix. `TestPartitionedNodeGivesNoNegativeAnswer` covers each endpoint, in a partition and in a stall. The three scripts pass, also in copies with `--own-nodes`.

## Cost

A negative answer waits for the finality of its slot. With 6 s slots it can be a 503 after a missed slot, and it is one in the first 8 slots of a stall.

## What failed

The first version believed any ready own node that reported more than a third of the stake, and passed every script. The partition script waits 5 s before it asks. A copy that asks after 0.2 s got 404 five times of five, because a status counts for five slots after the link is cut. So an own node with a block proof from the last 8 slots is not believed (`recent_block_proof` in `TestCheckAbsence`). That delay remains where proofs are old anyway: on version 1, or if a stall ends, a block that is finalized within about six slots of the own node being cut off can be missed for those slots, unless another listed node proves it.
