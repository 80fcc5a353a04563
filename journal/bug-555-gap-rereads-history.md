# Bug 555: with a gap, each catch-up downloaded all retained blocks again

Found by an independent test of the outbox's fixes (model-labelled).

## How it showed

Three commands with `--allow-history-gap`, 24 slots apart, downloaded 195, 183 and 188 blocks.

## Cause

Each skip widened the gap to the checkpoint, because the old account was still behind. The gap was then read from the node's earliest slot.

## Fix

That of bug 551: blocks that were read do not widen the gap.

## Test

`TestOutboxWithAnAcceptedGapReadsOnlyNewBlocks` in `sdk/outbox` bounds the downloads. Without the fix it fails earlier, on bug 551. The script passes, with 188, 26 and 26 blocks.

## Cost

As for bug 551.
