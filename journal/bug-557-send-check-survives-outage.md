# Bug 557: a payment stored in the first slot of an outage was not checked again

Found by an independent test of the outbox's later fixes (model-labelled).

## How it showed

A gateway's node was killed just after a finalization, and a payment arrived in that slot. Another account settled the UETR. When the node returned, the gateway paid it again.

## Cause

The send check passed at once, and never expired. Only a failed submission reset it, and without a node none was attempted.

## Fix

A sender's check is reset before a submission if no check has passed for two slots, or since a read or a submission failed at every node, or since a skip to a checkpoint, or if the member has a new gap. This also covers waits for a key and for room in a pool. The time is shared by all senders: with one each, a busy sender's slow submissions could expire another's check every time.

**On protocol versions 1 and 2** no check covers a pause of the process, the key or the link after a submission has started, or the few slots for which a read and a check are valid. In version 3 the ledger ignores that transfer, and there is no send check ([outbox-ledger.md](outbox-ledger.md)).

## Test

`TestSendCheckExpiresInAnOutage` in `sdk/outbox` pays twice without the fix. The script passes with 409, also with `--link`. `TestDelayedSubmissionSettlesOnce` paid twice on version 2, and pays once on version 3.

## Cost

A backlog that takes more than two slots to submit waits for the current slot's proof every two slots. That was not measured.
