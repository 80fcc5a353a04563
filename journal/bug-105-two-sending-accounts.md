# Bug 105: two outboxes paid one UETR from different accounts

Found by an independent test of the outbox and the gateway (model-labelled). It is fixed in protocol version 3. Versions 1 and 2 keep the first fix, which covers only a transfer that is final before the other is submitted.

## How it showed

A gateway stored a payment while its node was down. The other gateway had paid that UETR from another account, and the first paid it again when its node returned. Two simultaneous requests both paid too.

## Cause

`previous_hash` orders only one account's transfers. Other accounts were compared once, at admission, with whatever the outbox had read by then.

## Fix

The ledger decides each member's reference once, and the outbox signs with a writer and a checked height ([outbox-ledger.md](outbox-ledger.md)). `TestSimultaneousPaymentsFromTwoAccountsSettleOnce` was the expected failure, and is now a regression test. `TestHeldTransferIsIgnoredAfterTheWindowHasTurnedOver` has 5,000 payments in between, and fails if the outbox signs with writer 0 or with a fixed one. `TestTwoGatewaysPayAUETROnceFromTwoAccounts` and `TestHeldTransferAndRestoredOutboxPayNothingAfter5000Payments` in `tests/gateway` do the same on running nodes. In the reproduction script, each of five UETRs now gets one 200 and one 409.

## The first fix, for versions 1 and 2

1. A payment is submitted only once the outbox has read the finalized chain as of its release. A failed submission, a change of node and a node that has lost the transfer each renew that check. A queued payment also waits for a gap that a node may still fill, because a long outage ends in a checkpoint sync, and the other transfer is then in that gap.
2. A queued payment whose UETR another account has finalized is replaced by a cancellation. Dropping it would be wrong: the file does not say whether some process has signed it, so a node may hold it, and "rejected" could turn out false. The cancellation competes for the nonce, and the chain's result is reported.
3. Every outbox that reads a second settled transfer of a UETR logs an error, and counts it.

### Its tests

`TestQueuedPaymentIsCancelledOnceAnotherAccountHasPaid` (a restart, a lost node and a partition) and `TestSecondPaymentOfAUETRIsReportedByBothOutboxes` in `sdk/outbox` fail without the fix.

### Its cost

A payment that is released before its slot's block is final is acknowledged only after that. It still makes the next block. Two gateways ran side by side on one node, with 6 s slots and 20 payments a second each, on a busy machine. In three runs of 12 s the slowest acknowledgement took 0.11, 2.7 and 0.04 s before, and 0.29, 6.1 and 0.07 s after. The median times to finality differed by at most 0.04 s. By the design, a slot without a block costs its payments one more slot, finality that lags by up to 7 slots adds that lag, and the first 8 slots of a stall acknowledge nothing. The load generator turned the check off, so its figures up to 0.3.0 leave this cost out. A transfer that the outbox did not queue costs one index lookup.

The check exposed a slow failover, as an occasional failure of `TestUnusableNodeIsLeftWithinTwoSeconds`. A reader that had waited for another's download of a block repeated it at the same silent node, which cost a second timeout, and submissions now wait for that reader. It now shares the error (`TestFailedBlockDownloadIsNotRepeatedAtTheSameNode`).

## An attempt at the simultaneous case without the ledger

A claim from one designated account needs that account's key in every outbox, which banks do not have today. So the prototype sent an intent from the paying account itself: a transfer of 0 under a UETR derived from the payment's. The member's first intent on the chain wins. Two outboxes, on the test network with 1 s slots and finality after 0.2 s, in simulated time:

| Design | Paid | Transfers | Latency | In a stall |
|---|---|---|---|---|
| No intent | Twice | 2 | 1.2 s | Acknowledged |
| Pay once the intent is acknowledged | Twice | 4 | 1.2 s | Not run |
| Pay once the intent is final | Once | 3 | 2.2 s | Not submitted in 20 slots |

The last is correct, but was not made the default. Every payment would take two transfers and two rounds of finality. No node would hold a payment during a stall, and `--wait acknowledged` would wait for finality, which takes epochs on version 1. No outbox can do better: two that cannot reach each other must each either submit or wait for a shared order, and a submitted transfer cannot depend on another account. A fix without that cost needs a new protocol version in which the state transition rejects a member's repeated reference.
