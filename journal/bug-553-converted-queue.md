# Bug 553: a converted outbox sent a UETR that its own records had as settled

Found by an independent test of the outbox's fixes (model-labelled).

## How it showed

Version 0.2.0 left a payment queued, and then stored another account's transfer with that UETR. The new `transfer resume` paid it again.

## Cause

The queue was compared with a record only when the record was stored, and earlier versions have no cancellation.

## Fix

Each opening compares the queue with the records. If such a record's sender was opened after the genesis, nothing is sent until a node has proved its member: an incoming payment may be passed on.

## Test

`TestStoredQueueIsComparedWithStoredRecords` in `sdk/outbox` pays twice without the fix. The script passes, with a rejection.

## Cost

One index lookup for each queued payment at each opening.
