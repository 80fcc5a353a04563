# Bug 125: another member's node stopped the recording of incoming payments

Found by an independent test of the outbox and the gateway (model-labelled).

## How it showed

A node reported `earliest_slot: 1000000` for 25 s. The gateway then recorded no incoming payment, even on a correct node.

## Cause

The position moved to a node's unproved `earliest_slot`.

## Fix

The position moves only with a proved block, and what was skipped stays a gap until it is read. A false answer can therefore only delay, and no node needs to be believed. The conversion of format 2 resets such a position.

## Test

`TestFalseEarliestSlotSkipsNoIncomingPayment` in `sdk/outbox` fails without the fix. The script passes.

## Cost

None.
