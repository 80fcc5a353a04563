# Bug 546: no outbox was created through a symbolic link

Found by an independent test of the files' fixes (model-labelled).

## How it showed

With `--outbox` a link to a missing file, a command failed with `no such file or directory`.

## Cause

`createFile` took `EEXIST` from linking the new file over the symbolic link for another process's success.

## Fix

It follows the links, and creates their target.

## Test

`TestFileIsCreatedThroughSymbolicLinks` in `sdk/outbox` fails without the fix. The script passes.

## Cost

None.
