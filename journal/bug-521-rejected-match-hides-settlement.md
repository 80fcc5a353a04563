# Bug 521: a match was `rejected` for a payment that had settled

Found by an independent test of the bank's programs (model-labelled).

## How it showed

A bank's own software repeated a UETR after `insufficient_funds`. The receiving gateway had seen only the rejection, and answered `rejected` after a restart until it had read the later blocks.

## Cause

Any result was sufficient once the outgoing transfers were current, although the incoming ones could be far behind.

## Fix

A rejected incoming transfer says that none has settled, and a list says that it has no other, so both go through `CheckAbsence`. Only a settled transfer of the named sender is answered at once. A list with a settled transfer tolerates blocks that every node has pruned, or it would never be given.

## Test

`TestRejectedIncomingTransferDoesNotHideASettledOne` in `sdk/outbox` fails without the fix. The script passes.

## Cost

`GET /v1/incoming/{uetr}` and a `rejected` match wait as a 404 does, and need `--own-nodes` in a stall.

## The list's mark

A review of the promises (model-labelled) noted that such a list still said `is_complete: true`. It now says false, by `Listing.IsComplete`. `TestIncomingListWithPrunedBlocksIsNotComplete` failed before. It costs nothing.
