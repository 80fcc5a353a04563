# Bug 692: a silent node delays a gateway's start by 30 s

Found by an independent test of the bank's tools (model-labelled).

## How it showed

A gateway without a genesis key did not listen for 30 s while its only node was paused.

## Cause

The start waited for the first attempt of the check of `--member`, which had only the client's timeout.

## Fix

The start waits at most 5 s. The check continues in the background, as in bug 688.

## Test

`silent_node` of `TestGatewayAnswersNoQueryUntilItsMemberIsChecked` covers the answers, but sets no limit on the start. `TestMemberCheckDelaysTheStartByAtMostItsTimeout` does, and fails without the timeout. In the script the gateway listened after 6.7 s on a busy machine.

## Cost

None.
