# Bug 544: a query stopped a running gateway of version 0.2.0

Found by an independent test of the files' fixes (model-labelled).

## How it showed

The new `transfer status` was run on the file of a running 0.2.0 gateway. The gateway then failed with `format_version=3, expected 2`, also after a restart.

## Cause

Every opening converted the file, and a running program holds its lock only during a transaction.

## Fix

Queries set `Options.IsQueryOnly`, which reads a file of format 2 through a temporary copy. Commands that pay still convert it, so earlier programs must be stopped before those.

## Test

`TestQueryLeavesAFormat2FileUnchanged` in `sdk/outbox` fails without the fix. The script passes.

## Cost

Until the file is converted, each query copies it and compares it with a checkpoint's nonces. A query that is killed leaves its copy, with mode 0600.

**Removed since.** `IsQueryOnly` and its test only kept a program of 0.2.0 running beside a newer one. Every command now converts the file, and the upgrade steps say to stop earlier programs first.
