# Bug 550: a queued payment was sent before the latest blocks were read

Found by an independent test of the outbox's fixes (model-labelled).

## How it showed

A gateway stored a payment while its link was down, and another account settled that UETR after the next checkpoint. When the link returned, the gateway paid it again.

## Cause

The send check asked only for the chain as of the payment's release, early in the outage. The skip to a checkpoint satisfied it, before the later blocks were read.

## Fix

1. The check passes only within two slots of a read that reached the end of a node's finalized chain, and never during a skip.
2. A read that takes more than a slot also reads what was finalized meanwhile, as long as each pass is shorter than the last.
3. A read that fails at every node moves the check's time to the present, because the first node to return may be behind.

## Test

`TestNothingIsSentDuringACatchUp`, with a case each for 1 and 2, and `TestFailedReadRenewsTheSendCheck` in `sdk/outbox` pay twice without the fix. The script passes, with 409.

## Cost

One more request for a proof after a slow read.

## What failed

The first test used a pool of three nodes and left block downloads working in the outage. Its first case passed without the fix.
