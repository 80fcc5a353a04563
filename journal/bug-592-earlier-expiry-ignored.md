# Bug 592: a repeated order with an earlier expiry was accepted, and its expiry ignored

**Found by** an independent reading of the bank tools (model-labelled), and then reproduced. A PUT with `expiry_slot` for a UETR that was queued without one gave 200, although the payment could settle after that slot.

**Cause.** The expiry was not compared. It cannot be changed either, because a node may hold the first signature.

**Fix.** Until the payment is final, an earlier expiry or time limit gives `uetr_conflict`, and the error says that the payment may still settle.

**Test.** `TestQueuedPaymentRefusesEarlierExpiry`.

**Cost.** Such a request now fails.

**Alternatives and mistakes.** Refusing every difference would break callers that compute the expiry for each retry, which the API allows; a later one is kept by the first anyway. A final payment returns its result whatever the expiry, since a 409 would hide that money has moved.
