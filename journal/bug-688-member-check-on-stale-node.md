# Bug 688: a stale node ends the check of `--member`

Found by an independent test of the bank's tools (model-labelled).

## How it showed

A bank with only a rotated key mistyped `--member`, and started its gateway while its node had a state from before the rotation. A payment to the other member matched as `settled`.

## Cause

The fix of bug 582 ended the check at the first state that it could read, however old. The gateway also answered while the check was still running.

## Fix

The check repeats until a state has one of the keys, or `CheckAbsence` shows that the state is current. Until then queries, matches and health get 503. Keys of no account in a current state still pass.

## Test

`TestGatewayAnswersNoQueryUntilItsMemberIsChecked` in `cmd/puddlewick` fails without the fix. `TestMemberCheckPassesOnceTheNodeIsBack` covers the recovery. In the script the gateway exits once its node has caught up.

## Cost

A gateway without a genesis key that starts while no node is current answers no query, even for a payment in its outbox.
