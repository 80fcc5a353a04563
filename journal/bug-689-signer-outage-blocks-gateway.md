# Bug 689: with two thirds of the signers stopped, a bank can neither submit nor query

Found by an independent test of the bank's tools (model-labelled).

## How it showed

With three of four signers killed and every node connected, a payment got no answer. Health and the lookup of a settled incoming payment got 503.

## Cause

The fix of bug 640 believes an own node only if more than a third of the stake votes on its branch.

## Fix

`/v1/incoming/{uetr}` lists the settled transfers that the gateway has proved, with `is_complete: false` if it cannot tell whether there are more. A rejected transfer is left out of such a list, because its sender may have settled the UETR since. That answer takes the query's timeout.

**In protocol version 3, submission and health need no evidence,** because the ledger refuses a second payment ([outbox-ledger.md](outbox-ledger.md)). Negative answers stay `inconclusive` in every stall, and so do submissions on versions 1 and 2. Each needs evidence that the other two thirds have finalized nothing. Groups that their member reports as detached could count as not voting elsewhere. That is unsound: a node that is cut off from the rest of its member reports that member's other groups as detached too (GRID-ABSENT-2), and the payment of bug 640 would be made twice again. Requiring the whole `reached_stake` as well fails for a site with one node of each member.

No evidence from the nodes can decide it. Take a site with one node of each member and a quarter of the signers. It receives the same messages whether the other sites are down, or are cut off and finalizing. A stopped signer cannot sign a statement that it has stopped. Submitting anyway is safe only for a member with one account, and the other side may have opened a second.

## Test

`TestNewGatewaySubmitsInAStall` fails if the outbox asks for a current proof. `TestSettledIncomingPaymentIsListedWithoutVotes` in `internal/gateway` fails without the fix of the list.
