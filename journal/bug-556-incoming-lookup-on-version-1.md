# Bug 556: 503 for a settled incoming payment on protocol version 1

Found by an independent test of the outbox's fixes (model-labelled).

## How it showed

Without `--own-nodes` and without a fault, `GET /v1/incoming/{uetr}` answered 503. The fix of bug 521 caused it.

## Cause

A list needs a proof for the slot of the request, and version 1 finalizes only checkpoints.

## Fix

On version 1, the proof of the last checkpoint slot is the latest that can exist, so it is current. The version comes from a proved checkpoint state. It holds until the scheduled upgrade or the end of the next epoch, whichever is first (GOV-UPGRADE-2). Every use of `CheckAbsence` gains from this.

## Test

`before_the_next_checkpoint` of `TestCheckAbsenceWithAnEpochProof` in `sdk` fails without the fix. The script passes, with 200 four times. No test covers a scheduled upgrade.

## Cost

A download of the checkpoint's anchor about every second epoch. After a checkpoint slot without a block, the answer still needs `--own-nodes` until the next checkpoint.
