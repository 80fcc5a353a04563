# Bug 124: incoming payments were skipped for good

Found by an independent test of payment files and feeds (model-labelled).

## How it showed

After an outage of 7 minutes, or one start on a pruned node, a gateway answered 410 to matches and 503 to health checks for ever, also with an archive node.

## Cause

It gave up on a backfill after 15 s, before any client starts one at 6 s slots. It stored a flag that nothing cleared, and the health check failed on that flag.

## Fix

Unread slots are stored as ranges, and read as soon as any node has a part of them. New blocks are read meanwhile, so new payments match at once. An incoming gap does not fail the health check. A format 2 file with the flag reads its incoming payments again from the start.

## Test

`TestIncomingGapIsReadOnceANodeHasIt` and `TestFormat2WithGapsIsRepaired` in `sdk/outbox` fail without the fix. The three scripts pass.

## Cost

While a gap lasts, each node gets one status request a slot. While it is pruned everywhere, a message with an unpaid transaction gets 410 as a whole.

## What failed

`incoming_gap_is_permanent.py` failed once with the first version, on an overloaded machine: a 503 in place of `not_found`, because the request's slot was not final within two 1 s slots. A search now waits for at least 5 s.
