# Bug 690: a node that reports a retired key hides a missing key

Found by an independent test of the bank's tools (model-labelled).

## How it showed

A gateway lacked an account's new key, and its second node reported the old one. Payments got no answer, and the log blamed each node in turn.

## Cause

The fix of bug 316 used any key that another node reports and the bank has.

## Fix

The other node's key is ignored if the current node proves its own answer in the finalized state, and no sampled node proves a later block. Skipping the refused key would undo bug 316, where the refused key is the right one. The first version left a correct node once in the script's run, probably for being a block behind, so the node now has a second to catch up. Until the rotation is final the outbox still alternates between the nodes.

## Test

`TestRetiredKeyAtAnotherNodeDoesNotHideAMissingKey` in `sdk/outbox` fails without the fix. The script gets "no private key", and then 400.

## Cost

While nodes disagree on a missing key, each search also reads a proved account and the nodes' latest proofs.
