# One comparison of a request with the chain's decision

**Problem.** Seven bugs (945, 1120, 1143, 1144, 1145, 1241, 1321) told a bank that a payment was not made, or took such an answer back. Five functions each decided `uetr_conflict`, and each took some missing evidence for a difference. An independent review (model-labelled) named the shared cause.

**Invariant.** A final answer depends only on the request and the member's decided record. "Not paid" needs a proved difference.

## The design

`compareDecision` in `decision.go` returns same, different, unverified or unread. Admission, deliveries, `OnStatus`, both sides of an instant payment and `IsClaimedByOther` call it. Only the comparison of a tag under the bank's secret keys follows it, because that may need a device.

| Before | Now |
|---|---|
| An entry kept the answer in four flags | It keeps the member's deciding transfer, and each caller's request is compared with that |
| Another account's decision removed an entry without a record | The removal frame is unchanged, and still precedes the record, so that a crash between them cannot leave a decided UETR queued. The entry gets its record at the end of the command |
| A duplicate whose original is in a gap stood for a conflict | It is unread, which is `history_unavailable` |
| A payment that differed from a queued one got 409 | A service waits for the decision. A command refuses at once with `ErrUndecided`, since nothing may be sending the queued one |
| Other accounts were always a difference | With a digest and `HasMappedAccounts`, the details are compared under the record's accounts |
| A final entry could be reset | `setStage` panics |

## Options that lost

- **Taking the record's accounts for every SDK caller.** A digest that does not cover the recipient would then report a payment to another account as settled. The commands and the gateway set the option. Their digests were taken to cover the parties, which [was wrong](bug-1552-other-accounts-reported-as-settled.md), so other accounts are now at best `unverified`.
- **`ACSC` for an instant request that was paid as a file.** The beneficiary has accepted nothing, and may have answered `RJCT` already. The payer gets `unverified`, or a conflict if its keys show other details.
- **`unverified` at the beneficiary for every transfer without a claim.** A faulty payer could then leave an accepted item without a final outcome, which `make test-gateway-faults` forbids. With every block read, a transfer with neither a claim nor a tag provably names no instant message.
- **An error from `/v1/matches` for a claim whose code no key confirms.** A payer could block a whole message with a false code. It has the new outcome `unverified` instead (1424).

## Tests

`TestEveryEntryPointGivesOneFinalAnswer` calls seven entry points of three outboxes concurrently, with voids from other accounts, and then asks a new outbox behind a random pruning boundary. Each of its four seeds failed before the change, and 60 passed after it.

`TestDuplicateOfADecisionInAnAcceptedGapIsAConflict` asserted 1144, and was replaced. Two gateway tests expected 409 for an earlier expiry than a queued payment's, which can settle. They now expect 503 with the same text.

The costs and the size are in [the shared queue](outbox-shared-queue.md#cost).
