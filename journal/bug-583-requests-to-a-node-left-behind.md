# Bug 583: a request hangs at a node that the pool has left

Found by an independent reading of the bank's tools, and reproduced in a Go test only (model-labelled).

## How it showed

A node answered `node/syncing` but not an account query, and fell behind. The pool left it, and the query still waited when its caller gave up after 10 s.

## Cause

Only a silent node's requests were aborted.

## Fix

`leaveIfBehind` aborts them too, so they continue at the next node.

## Test

`TestRequestToANodeThatFallsBehindIsAborted` in `sdk` fails without the fix.

## Cost

A download from that node is interrupted.
