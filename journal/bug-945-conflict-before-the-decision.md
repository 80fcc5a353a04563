# Bug 945: an instant payment got 409 `uetr_conflict`, and then settled

Found by an independent test of instant payments (model-labelled), whose checker needed an exception for conflicts that were not final.

Two messages with one UETR are each in progress at one of a bank's gateways. A retry of either at the other gateway got 409 at once, because that gateway had other content, and one of them settled afterwards. The manual said to repeat the request once the UETR was final, but the response did not tell a provisional conflict from a final one. A bank that released its customer's money on 409 lost it.

| Option | Result |
|---|---|
| A field in the 409 that says whether it is final | Each bank must read it, and ignoring it loses money |
| Wait for the UETR's decision, as every other outcome does | Adopted. A conflict takes one round of finality longer, and is `PDNG` in a stall. The comparison with queued claims is deleted |

A UETR whose decision is in an accepted gap in the history also gave 409, although the payment may have settled there. It now stays `PDNG` until the gap is read.

**Tests.** `TestContentThatSettlesNeverGetsAConflict` and `TestSettledInstantPaymentInAGapStaysPending`. `make test-gateway-faults` now retries both messages at both gateways, and accepts no conflict for one that settles.

**A remaining exception.** A message whose claim had lost still got 409 before the UETR was decided. If that was then voided, the other gateway answered `RJCT`, and the checker accepted the pair. Neither permits a payment, but the gateways disagreed. Such a message now queues a void, and gets the UETR's decision. The checker accepts a conflict only if another message has settled (`TestContentThatHasLostItsClaimGetsTheDecisionOfTheUETR`).

**Plain payments.** They had the same provisional 409, both beside a queued payment and after another account's void. They now wait for the decision too ([the comparison](outbox-decisions.md)). `TestEveryEntryPointGivesOneFinalAnswer` shows both cases.
