# Bug 554: 404 for a settled payment just after the own nodes were cut off

Found by an independent test of the outbox's fixes (model-labelled).

## How it showed

On protocol version 1, both own nodes were partitioned just before a finalization. For about four slots their gateway answered 404 for a payment that the other gateway had reported as settled.

## Cause

A node's `reached_stake` is up to six slots old. The fix of bug 120 allowed for that only after a block proof.

## Fix

An own node with an epoch proof is not believed for the first 7 slots from the next checkpoint, unless the request is at least 8 slots old. In a healthy network the new proof ends that wait.

**Open:** a finalization that comes later, at the end of a stall, has no due time. An own node that is cut off in the six slots before it still confirms an absence, unless another listed node has the proof. Believing a node only 8 slots after the request would close that. But a gateway answers within 5 s, so it would give no 404 in any stall, and every submission in a stall would wait 8 slots. That was not built. A fix without this cost needs a node that confirms its peers on request.

## Test

`own_node_may_be_partitioned` of `TestCheckAbsenceWithAnEpochProof` in `sdk` fails without the fix. `recent_epoch_proof` of `TestCheckAbsence` asserted the unsafe answer, and now expects `inconclusive`. The script passes: the gateway waits beyond the script's timeout of 1 s, and gives no 404. `TestNodePartitionedAsAStallEndsConfirmsNoAbsence` is the expected failure.

## Cost

With epoch proofs, submissions and negative answers wait from each checkpoint slot until its proof, for at most 7 slots.
