# Bug 524: importing yesterday's paid file did not wait

Found by an independent test of the bank's programs (model-labelled).

## How it showed

With a new outbox, the import exited with 1 at once if its node was down for 3 s. On version 1 without an own node it always did, as did `--dry-run`.

## Cause

A file with a past date is first passed to `Check`, which made one attempt.

## Fix

`Batch.Enqueue` uses `CheckWithRetry`. A dry run still fails at once if no node answers, and otherwise waits for its proof.

## Test

`TestPaidFileWithAPastDateOutlastsAnOutage` in `internal/gateway` fails without the fix. The script passes, also with `--outage`.

## Cost

Without `--timeout`, a dry run waits for as long as the nodes cannot tell.
