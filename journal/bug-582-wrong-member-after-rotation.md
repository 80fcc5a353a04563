# Bug 582: a gateway accepts a mistyped `--member` after a key rotation

Found by an independent reading of the bank's tools, and reproduced in a Go test only (model-labelled).

## How it showed

With only a rotated key of member 0, `gateway --member 1` started and served.

## Cause

`checkKeyOwner` knew only the keys of the genesis.

## Fix

If no key is in the genesis, the gateway compares them with the proved finalized state before it serves. If no node answers, it starts, repeats the check in the background and exits on a mismatch. Keys of no finalized account are still accepted. Bugs 688 and 692 followed from this fix.

## Test

`TestGatewayRefusesTheRotatedKeyOfAnotherMember` in `cmd/puddlewick` fails without the fix.

## Cost

Such a gateway downloads every account, and the blocks since the checkpoint, at each start.
