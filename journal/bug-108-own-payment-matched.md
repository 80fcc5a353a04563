# Bug 108: the bank's own payment matched as incoming

Found by an independent test of the outbox and the gateway (model-labelled).

## How it showed

A gateway restarted on a node that had not seen a new account of its member. A payment from that account to another member then matched as `settled`.

## Cause

A sender with an unknown owner was not own, and so its transfer was incoming. Nothing checked the recipient.

## Fix

Each direction needs a proved owner. While an owner is unknown, a search covers only the slot of the owners that were read, so `CheckAbsence` answers `inconclusive`. Admission does the same in place of a conflict.

## Test

`TestPaymentOfAnUnknownSenderIsNotIncoming` in `sdk/outbox` fails without the fix. The script passes.

## Cost

Such a lookup gets 503 until the node has caught up.
