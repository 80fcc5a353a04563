# Bug 547: the owner could not convert a 0.1.0 outbox that had another group

Found by an independent test of the files' fixes (model-labelled).

## How it showed

After `chown USER FILE`, which leaves the group root, the conversion told that user to run it as that user.

## Cause

`copyOwner` required the group too, although it has no effect with mode 0600.

## Fix

The group is required only if its permissions differ from those of others. The error then names the cures.

## Test

`TestOwnerNeedsTheGroupOnlyIfItAffectsAccess` in `sdk/outbox`, which needs root, fails without the fix. The script passes.

## Cost

Such a file gets the owner's group.
