# Bug 554: 404 for a settled payment just after the own nodes were cut off

Found by an independent test of the outbox's fixes (model-labelled).

## How it showed

On protocol version 1, both own nodes were partitioned just before a finalization. For about four slots their gateway answered 404 for a payment that the other gateway had reported as settled.

## Cause

A node's `reached_stake` is up to six slots old. The fix of bug 120 allowed for that only after a block proof.

## Fix

An own node with an epoch proof is not believed for the first 7 slots from the next checkpoint, unless the request is at least 8 slots old.

That left the end of a stall, which has no due time. Waiting 8 slots after every request was rejected, because a gateway answers within 5 s. Instead a node reports the age of its evidence as `reached_age_ms` (API-SYNC-1), and the SDK believes it only if that evidence is no older than the request. A peer that is cut off too is bug 640.

## Test

`own_node_may_be_partitioned` of `TestCheckAbsenceWithAnEpochProof` and `TestStallIsConfirmedOnlyByStatusesAfterTheRequest` in `sdk` fail without their parts of the fix. `recent_epoch_proof` of `TestCheckAbsence` asserted the unsafe answer, and now expects `inconclusive`. The script passed after the first part. On a network of 12 nodes with half of the signers stopped, four lookups gave 404 in 0.2 to 1.04 s, and one directly after the own nodes were cut off gave 503.

## Cost

With epoch proofs, submissions and negative answers wait from each checkpoint slot until its proof, for at most 7 slots. In a stall each waits for the peers' next statuses, about a slot.

## heron

- **Cause:** `node/syncing` gave a reached stake without its age.
- **Fix:** `Machine.ComputeReachedAgeMs` measures `reached_age_ms` last, against the horizon of the view that gives `finalized_slot`.
- **Test:** `TestSyncingReportsTheAgeOfTheReachedStake` fails without the fix.
- **Cost:** One pass over the peers for each request.
- **Mistakes:** The test first used two members, where the own member alone exceeds a third.

## coot

coot counted a peer as reached for four slots after its last status, also one with a later horizon. It now reports `reached_age_ms`, with the horizon of the view that gives `finalized_slot`. `TestReachedAgeCountsOnlyPeersWithoutALaterHorizon` fails without the test of the horizon. Cost: a sort of the peers for each `node/syncing`.

## teal

teal's survey of its peers said nothing of the statuses' age. It now gives `reached_age_ms`, from the snapshot of the answer's `finalized_slot`. `TestReachedAgeIsThatOfTheNewestSufficientStatuses` failed with the test of the horizon taken out. Cost: one sort of the members for each survey.
