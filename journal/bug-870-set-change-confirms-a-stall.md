# Bug 870: a cut-off own node confirmed a stall during a validator set change

- **Found by** an independent test of the bank's tools (model-labelled).
- **How it showed.** A partition began as a set change was promoted. The bank's side had 40% of the old set and 25% of the new one, so the other side went on finalizing. After a restart of the own node, a gateway answered 404 for a settled UETR and paid it again from another account.
- **Cause.** `voted_slot` and `reached_stake` counted only `active`, and a third of it need not overlap a quorum of a promoted `pending` set.
- **First attempt, reverted.** `checkSetChange` made `CheckAbsence` inconclusive while the own node's chain had a pending set. It failed `TestStatementFeedAndAudit`, and would have left [bug 901](bug-901-faulty-votes-confirm-a-stall.md), which needs no set change.
- **Fix.** That of bug 901: no node's report confirms a stall, whatever the sets are.
- **Test.** `TestCheckAbsence/stall`. The decision no longer has an input that a set change could affect.
- **At the gateway.** `TestCutOffGatewayDeniesNoPaymentAndPaysOnce` expects 503 for the lookup, and one payment after a `PUT` from the other account.
