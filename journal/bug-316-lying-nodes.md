# Bug 316: two kinds of lying node are never left

Found by an independent test of the outbox (model-labelled).

## How it showed

One node answered `bad_signature` and reported a false key for the account: `transfer send` failed with "no private key". Another acknowledged transfers, dropped them and gave 503 for its head: nothing was sent in 60 slots. A correct node was listed both times.

## Cause

One node's word marked the key as missing. Only unproved heads counted as blocks without the waiting transfers.

## Fix

Before it calls a key missing, the outbox asks a sample of the other nodes, and uses a key that one of them reports and the bank has. It also counts proved finalized blocks, which covers a forged head that includes the transfers. Counting all of them would leave a correct node whenever finality lags, so only blocks after the start of the wait count, by the clock. With a clock that is more than a slot behind the chain, none counts.

## Test

`TestNodeThatReportsAFalseRotationIsLeft` and both cases of `TestNodeWithAFalseHeadIsLeft` in `sdk/outbox` fail without the fix. The first version of the former passed, because the fixture's key store has every key. Both scripts pass: the first node is left at once, and the second payment settles in 7 slots.

## Cost

A key that really is missing costs a query of the other nodes twice a slot, and is not reported while one of them still shows the old key. On protocol version 1 a hidden head is noticed only after some epochs.
