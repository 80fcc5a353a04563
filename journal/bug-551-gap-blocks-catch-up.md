# Bug 551: with an accepted gap, 16 unread slots stopped all payments

Found by an independent test of the outbox's fixes (model-labelled).

## How it showed

A gateway with `--allow-history-gap` was down for 24 slots, and then answered 503 until its node had pruned those slots too. On protocol version 1 it needed no fault. The fix of bug 103 caused it.

## Cause

The skip to a checkpoint searched the new slots for every missing nonce, those of the old gap included, and blamed the node's feed for omitting them.

## Fix

With a gap, the nonces cannot show which new blocks matter, so the outbox reads all of them. The gap grows only if no node has them.

## Test

`TestOutboxWithAnAcceptedGapReadsOnlyNewBlocks` in `sdk/outbox` times out without the fix. The script passes on both protocol versions; on version 2 the payment settles in one slot.

## Cost

An outbox with a gap downloads every block of its idle time.
