# Bug 581: `transfer status --gateway` misses an incoming payment

Found by an independent reading of the bank's tools, and reproduced in a Go test only (model-labelled).

## How it showed

With `--sender`, the command failed with the 410 or 503 of the outgoing lookup, although the gateway had the incoming transfer.

## Cause

Only a 404 led to the incoming lookup.

## Fix

With `--sender`, 410 and 503 do too. If that finds no transfer of the sender, the first error stands.

## Test

`TestIncomingTransferIsFoundIfTheOutgoingLookupIsInconclusive` in `cmd/puddlewick` fails without the fix.

## Cost

One more request after those errors.
