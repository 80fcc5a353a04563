# Bug 570: a queued payment was sent while its node caught up after a partition

Found by an independent test of the outbox's later fixes (model-labelled).

## How it showed

A gateway stored a payment while its node was partitioned, and another account settled the UETR. When the partition ended, the gateway paid it again.

## Cause

No read failed, so the send check still asked for the chain as of the payment's release. The first old proof that the node fetched satisfied it.

## Fix

A check that would pass more than two slots after its time is repeated once, as of the present. Always requiring a proof of the last two slots was rejected: without an own node, nothing would be sent while finality lags by more.

**On protocol versions 1 and 2** a second partition of the node during the repeated check has the old effect. In version 3 the ledger ignores the second transfer, however old the outbox's view is ([outbox-ledger.md](outbox-ledger.md)).

## Test

`TestOldSendCheckIsRenewedAfterAPartition` in `sdk/outbox` pays twice without the fix. The script passes, with 409. `TestPaymentQueuedAcrossTwoPartitionsSettlesOnce` paid twice on version 2, and pays once on version 3.

## Cost

When finality lags by more than two slots, a submission waits for that lag twice.
In a stall of a devnet, acknowledgements took the same time before and after, on both protocol versions.
