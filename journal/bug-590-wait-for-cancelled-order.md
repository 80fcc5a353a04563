# Bug 590: a wait for a cancelled order gave 409 although its UETR had settled

**Found by** an independent reading of the bank tools (model-labelled), and then reproduced. `GET /v1/payments/{uetr}?wait=finalized` gave 409 when another account of the member settled the UETR. A later request gave 200.

**Cause.** The wait returned the result of the queued order, not that of the UETR. A request that began while the cancellation was pending saw two senders, and was refused before it waited.

**Fix.** The gateway waits first, and looks the UETR up again if the order lost or was not the only payment.

**Test.** `TestWaitForCancelledOrderReturnsSettledPayment`, for both timings.

**Cost.** One more lookup in those cases.

**Alternatives and mistakes.** Without `wait`, two senders still give 409: an earlier signature of the cancelled order may settle too.
