# Bug 558: a read that a pause had interrupted counted as recent

Found by an independent test of the outbox's later fixes (model-labelled).

## How it showed

A gateway was paused for five slots as it received a proof. Another account settled the UETR meanwhile, and the gateway then paid it again.

## Cause

The age of a read counted from its end, however old its proof was by then.

## Fix

The age counts from the request for the proof. That alone would stop all payments on a link where every read takes more than two slots, so a read is allowed twice the duration of the shorter of the two previous ones. On such a link a pause within that allowance is still not noticed.

## Test

`TestInterruptedReadIsNotRecent` in `sdk/outbox` pays twice without the fix. The script passes. `TestSendCheckPassesOnASlowLink` takes the same simulated time with and without the fix, at 0.4, 1.5 and 2.5 slots a request.

## Cost

Up to two more reads when a link becomes slow.
