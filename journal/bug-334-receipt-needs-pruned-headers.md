# Bug 334: no status or receipt for a transfer that a pruning node still has

Found by an independent test of the history (model-labelled).

## How it showed

For a block that was finalized through a descendant, within 64 slots of the node's oldest block, `transfer status` and `receipt get` failed with 404, and `--wait` timed out.

## Cause

A link needs all 64 `recent_roots` of the descendant. They were rebuilt from headers, some of which precede the block.

## Fix

If a header is missing and the finalized block is at most 64 slots later, the link comes from the `recent_roots` of the finalized state. Otherwise it starts at the last descendant within 64 slots.

If the slots at the end of those 64 are empty, that descendant may still need deleted roots. `receipt get` then gives `history_unavailable` and names the cure, and `transfer status` proves the result with the whole block.

## Test

`TestReceiptNeedsNoHeaderBeforeItsBlock` and `TestStatusIsProvedWhereNoReceiptCanBeBuilt` in `sdk` failed without the fix; the former was then shortened to one chain. The script passes.

## Cost

A state manifest and up to about 130 more headers, only where the commands failed.
