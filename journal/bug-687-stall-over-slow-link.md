# Bug 687: a slow link cannot confirm a stall

Found by an independent test of the bank's tools (model-labelled).

## How it showed

With 450 ms for each request to its own node, a gateway submitted nothing during a stall. The error named the wrong cure.

## Cause

The fix of bug 640 added a third request in sequence within one probe timeout of 1.1 s.

## Fix

The status and the participation are requested concurrently. The proof, which must follow them, has its own timeout. The error names a timeout. A node that needs more than the probe timeout for one request still confirms nothing.

## Test

`TestStallIsConfirmedOverASlowLink` in `sdk` fails without the fix. The script passes.

## Cost

A sample of the nodes can take two probe timeouts.
