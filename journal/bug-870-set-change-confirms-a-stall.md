# Bug 870: a cut-off own node confirms a stall during a validator set change (open)

- **Found by** an independent test of the bank's tools (model-labelled).
- **How it showed.** A partition began as a set change was promoted. The bank's side had 40% of the old set and 25% of the new one, so the other side went on finalizing. After a restart of the own node, a gateway answered 404 for a settled UETR and paid it again from another account.
- **Cause.** `voted_slot` and `reached_stake` count only `active`, and a third of it need not overlap a quorum of a promoted `pending` set. `absent_stake` covers both sets, but is zero until a node's second observation.
- **Attempt, reverted with its test because `TestStatementFeedAndAudit` failed.** `checkSetChange` makes `CheckAbsence` inconclusive if the own node's finalized block, or a later one up to `justified_slot`, has a pending set. A later change cannot have been promoted, so it does not prevent a confirmation. Counting both sets in the nodes was not tried.
- **Test.** `TestOwnNodeConfirmsNoStallDuringASetChange`.
- **Cost.** In a real stall that begins during a set change, payments stay queued and unknown UETRs are `inconclusive` until finality returns. In any stall, a check that is not yet confirmed makes two or three more requests, which concurrent checks do not share.
