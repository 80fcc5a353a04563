# Bug 552: a queued payment was sent across a gap that nobody had accepted

Found by an independent test of the outbox's fixes (model-labelled).

## How it showed

A gateway stored a payment and was killed. Another account settled the UETR, and the node pruned that block. After its restart the gateway paid again.

## Cause

The fix of bug 103 deliberately let queued payments through a pruned gap. But the gap can be later than their admission.

## Fix

A queued payment needs what a new one does: the gap is read, or accepted with `--allow-history-gap`. Its callers get `history_unavailable` with the cures. It stays queued, and other members' payments go on.

## Test

`TestQueuedPaymentWaitsUntilAGapIsReadOrAccepted` in `sdk/outbox` fails without the fix, and covers both cures. It replaces `TestQueuedPaymentIsSentInSpiteOfAGap`, which asserted the unsafe behaviour. The script passes, with 410 and one transfer.

## Cost

Queued payments wait for a cure if every node has pruned a transfer of the member that the outbox has not read.
