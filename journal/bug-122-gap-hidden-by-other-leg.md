# Bug 122: 404 in place of 410 for a payment in a gap

Found by an independent test of the outbox and the gateway (model-labelled).

## How it showed

A bank passed a payment on under its UETR. A gateway with a gap answered 404 for the outgoing transfer.

## Cause

`Lookup` reported a gap only if it had no result at all, and the gateway selected the direction afterwards.

## Fix

`LookupFiltered` selects first, and checks the coverage that the selection needs. Without a filter, only incoming results say that there is no outgoing one, so that is checked too.

## Test

`TestIncomingPaymentDoesNotHideAnOutgoingGap` in `sdk/outbox` fails without the fix. The script passes, but its outgoing transfer follows the gap and is now recorded, so only the Go test reaches the 410.

## Cost

With an outgoing gap, a Go program needs `LookupFiltered` to read an incoming payment.
