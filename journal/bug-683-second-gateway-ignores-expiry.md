# Bug 683: a second gateway acknowledged an expiry that did not apply

**Found by** an independent test of the bank's and the operator's tools (model-labelled). One gateway had sent a UETR without an expiry. Another answered 200 to the same order with `expiry_slot=25`, and it settled in slot 33.

**Cause.** The fix of bug 592 compared the expiry with the outbox's own queue, but not with another outbox's transfer that stands for the queued payment.

**Fix.** A delivery that ends before finality compares with that transfer, which the outbox may find only when it sends. A `GET` has no expiry, so it gets no error.

**Test.** `TestSecondGatewayRefusesEarlierExpiry` failed before.

**Cost.** Such a request gets 503 (at first 409: bug 753), and a command fails. The second outbox has stored its order by then, and sends it, with its own expiry, if the first transfer is lost.

**Unchanged.** A first call that waits for finality may get the transfer's result, as any call for a final payment does. Ending it early would stop a whole file for one payment.

**Scripts.** A second independent test (model-labelled) found it too, and its script passes unchanged. The first one's set-up stops every signer, and a gateway no longer sends in such a stall. A copy stops two of four and requires the refusal: it fails without the fix and passes with it.
