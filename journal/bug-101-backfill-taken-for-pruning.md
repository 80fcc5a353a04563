# Bug 101: a backfilling node was taken for a pruned one

Found by an independent test of the banks' recorded requests under faults (model-labelled).

## How it showed

A host lost its disks. Its node became ready by checkpoint sync, and during the backfill a new outbox paid a settled UETR again from another account. `--dry-run` called a paid file new.

## Cause

A node reported only `earliest_slot`, and the outbox took a ready own node's value as final. It stored a flag, carried on, and tried the gap again once in each process.

## Fix

Nodes report `backfill_slot`, and `sdk.Pool.CheckAbsence` alone decides whether "no" may be said. The outbox stores unread history as a range at once, whatever the reason, and a gap blocks new payments. Storing a gap is then always safe, so no rule is needed for when to give up. One goroutine reads the gap whenever a node's history has grown. It samples the nodes before each attempt: in the other order, a backfill that ends in between looks like pruning.

## Test

`TestBackfillingNodeIsAwaited` in `sdk/outbox` fails without the fix. `TestCheckAbsence` in `sdk` has the decision table. Both scripts pass, with a conflict and one transfer after the backfill.

## Cost

A new outbox waits until the backfill has reached its member's oldest unread transfer. Meanwhile it downloads a checkpoint's accounts at most every two slots. A pruned node without `backfill_slot` looks as if it backfilled for ever. The file has format version 3.
