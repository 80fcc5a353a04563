# Bug 102: a syncing node erased the record of a gap

Found by an independent test of the outbox and the gateway (model-labelled).

## How it showed

After one `transfer status` on a node that had lost its store, an outbox forgot its gap, and paid a UETR again although an archive node was listed.

## Cause

The flag was recomputed from whichever checkpoint a node served. A node without one serves the genesis, at which nothing is missing.

## Fix

A gap closes only when the tips equal a checkpoint's nonces and every block from that checkpoint to the outbox's position was read again. That second read also repairs a defect that nobody had reported: transfers after the checkpoint had been passed while the tip was behind, and were never applied. A file of format 2 may have lost its flag, so its outgoing position is dropped, and its first read compares the nonces.

## Test

`TestNodeAtTheGenesisDoesNotClearAGap` and `TestFormat2WithGapsIsRepaired` in `sdk/outbox` fail without the fix. The second uses a file that the earlier code wrote. The script's set-up pays in spite of the gap, which bug 103 forbids. A copy passes that has `--own-nodes`, and `--allow-history-gap` on that one command.

## Cost

A converted file downloads one checkpoint's accounts.

## What failed

Moving the position back to the checkpoint was considered, and is simpler. Another process that shares the file would go on treating the member as current.
