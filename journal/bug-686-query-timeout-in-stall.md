# Bug 686: queries time out in a stall at 6 s slots

Found by an independent test of the bank's tools (model-labelled).

## How it showed

With two of four signers stopped, about 45% of a gateway's queries got 503, also for a settled incoming payment.

## Cause

Since the fix of bug 554, a stall is confirmed only by statuses from after the request. They can be 5/3 slots apart, and the gateway ended a query after 5 s.

## Fix

`Pool.WithQueryTimeout` adds two slots if meanwhile a `CheckAbsence` lacked only those statuses. Lookups, matches and the admission of a payment use it. With a silent node a query still ends after 5 s.

## Test

`TestQueryInAStallWaitsForTheNextStatuses` in `internal/gateway` fails without the fix. In the script none of 216 queries gets 503.

## Cost

A query can take 5 s and two slots before it gets 503, if the own node was cut off in a stall and has not noticed.
