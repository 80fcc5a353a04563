# Bug 348: `statement` fails for a period before a gap

Found by an independent test of the operating procedures (model-labelled).

## How it showed

A restored node had every block of the period, and a gap after it. `statement` and `feed` failed with 410.

## Cause

`ListFinalizedBlocks` linked to a proof up to 255 slots later, across the gap. `ReadHeaders` asked for one header for each slot, so with empty slots a page ran past its range.

## Fix

After a 410 the first halves its range, and the second its page. The first change alone passed the Go test but not the script, whose chain starts with empty slots. The test now has them too.

If the validator set has changed since, only a retired set signs the blocks before the gap, and those keys can sign any past. That still needs a node with the missing headers.

## Test

`TestHistoryBeforeAGapIsReadable` in `sdk` fails without the fix. The script passes with all three clients.

## Cost

Up to 11 more small requests before a 410 for pruned history, and some tens just before a gap.
