# Bug 518: transfers after a pruned one were discarded

Found by an independent test of the bank's programs (model-labelled).

## How it showed

Account 1 had one pruned transfer. A new gateway read the block of a later payment of that account, and still paid its UETR again from account 5. A payment that it had queued, and that the other gateway settled, stayed `pending`.

## Cause

Only a transfer that continues the tip was recorded, and after a gap none does.

## Fix

A proved transfer beyond the tip is recorded without moving it, and ends a queued payment with its UETR. Without `--allow-history-gap` the gap already blocks new payments (bug 103).

## Test

`TestTransferAfterAGapIsKnownAndEndsItsQueuedPayment` in `sdk/outbox` fails without either half of the fix. The script's set-up pays in spite of the gap; a copy with `--allow-history-gap --own-nodes 1` passes.

## Cost

Such a transfer is stored a second time when the gap is read.
