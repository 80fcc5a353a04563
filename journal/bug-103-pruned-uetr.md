# Bug 103: a UETR in pruned history was paid again

Found by an independent test of the outbox and the gateway (model-labelled).

## How it showed

A new outbox on a pruning node paid a settled UETR from another account, without a warning. The manual listed it as a limit.

## Cause

Only the account with the unread transfer stopped. The member's other accounts carried on without knowing that transfer's UETR.

## Fix

While the member's own transfers have a gap, a new payment gets `history_unavailable`, and the error names the cures: a node with all history, a backup, or `--allow-history-gap`. Known payments keep their results, and queued ones are sent. Transfers after a gap are recorded without moving the tip, so the option risks only the pruned UETRs.

## Test

`TestPrunedTransferBlocksNewPaymentsUntilItIsRead` in `sdk/outbox` fails without the fix. `TestQueuedPaymentIsSentInSpiteOfAGap` and the gateway's `TestOnlyAnOutgoingGapFailsTheHealthCheck` cover what must go on. Two older tests asserted that other accounts carry on, and now set the option for that. The script passes.

## Cost

A bank that loses its outbox and has only pruning nodes cannot pay until it applies a cure.

Sending the queued payments was unsafe too: see [bug 552](bug-552-queued-payment-crosses-gap.md).
