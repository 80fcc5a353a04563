# Bug 121: 400 for the repetition of a settled payment

Found by an independent test of the banks' recorded requests under faults (model-labelled).

## How it showed

With a syncing node, an unchanged request got "unknown account", and `feed --follow` exited with `unknown_member`. With the node down after a key rotation, it got "no private key".

## Cause

A syncing node's state, even the genesis, counted as proof that an account or a member does not exist. The error of the query for a rotated key was discarded.

## Fix

An unknown account or member is refused only if `CheckAbsence` accepts the slot of the owners. A failed key query is returned, and retried. `account show` had the same mistake, and has the same check.

## Test

`TestSyncingNodeDoesNotShowThatAnAccountIsUnknown` and `TestOutageDoesNotShowThatAKeyIsMissing` in `sdk/outbox`, and `TestSyncingNodeDoesNotShowThatAMemberIsUnknown` in `sdk`, fail without the fix. Both scripts pass.

## Cost

A mistyped account is refused only once the slot of the request is final.
