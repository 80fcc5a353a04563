# Bug 626: heron acknowledges a transfer without its damaged predecessor

Found by an independent review of heron's code (model-labelled), and reproduced in a test of the pool, not on a running node.

## How it showed

An unfinalized block with a sender's transfer was damaged on disk. heron answered `pending` for the next transfer without holding the first, against HOLD-5. A reorg would leave the acknowledged transfer behind a nonce gap.

## Cause

`holdPredecessors` ended its search in the same way at a held transfer and at an unreadable one.

## Fix

The submission gets `history_unavailable`, and nothing is held. The failed read starts the block's repair from a peer, after which the submission succeeds.

## Test

`TestTransferIsRefusedUntilItsDamagedPredecessorIsRepaired` fails without the fix.

## Cost

That sender's submissions to this node fail until the block is repaired, finalized or orphaned.
