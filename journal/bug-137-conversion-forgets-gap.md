# Bug 137: the conversion of a 0.1.0 outbox forgot skipped history

Found by an independent test of the outbox's storage (model-labelled).

## How it showed

A 0.1.0 outbox had skipped a pruned transfer. Converted soon afterwards, on a node with all history, it answered 404 for that UETR and paid it from another account.

## Cause

Format 1 has no record of a gap, and its cursor became the new position. The nonces were compared only if that was far behind.

## Fix

The conversion drops the cursor, so the first read compares the tips with a checkpoint's nonces. A file that was already converted has format 2, whose position is dropped too.

## Test

`TestFormat1WithSkippedHistoryIsRepaired` in `sdk/outbox` fails without the fix. The script passes, with 200 and 409. In one run its network did not finalize at all, before any outbox was opened.

## Cost

One download of a checkpoint's accounts. If history was really skipped and no node has it, new payments are refused, as in bug 103.
