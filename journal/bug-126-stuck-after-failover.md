# Bug 126: an acknowledged payment was never sent again

Found by an independent test of the outbox and the gateway (model-labelled).

## How it showed

A gateway had adopted 300 pending transfers of another gateway, one of which it was also asked to pay. After their node failed it sent nothing, and stayed healthy.

## Cause

A long queue is probed with its last transfer. That was the other outbox's, so it was removed, nothing was submitted, and nothing scheduled the sender again.

## Fix

Before the probe, the chain is truncated at the first foreign transfer that neither the head nor the node is known to have.

## Test

`TestFailoverResendsAPaymentThatAnotherOutboxHadSigned` in `sdk/outbox` fails without the fix. The script pays during a stall, which now needs `--own-nodes`; a copy with that option passes.

## Cost

One more query if the new node has the other outbox's transfers too.
