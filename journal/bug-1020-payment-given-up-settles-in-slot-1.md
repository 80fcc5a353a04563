# 1020: a payment that was given up could settle in slot 1

Found by an independent comparison of the documents with the code (model-labelled).

`--expiry-slot 1` is the documented way to give a UETR up, but the ledger settles such a transfer in slot 1, with its whole amount.

**Cause.** Slot 0 means "no expiry" to the outbox, so 1 is the earliest expiry, and it has not passed on a new network.

**Fix.** The outbox derives no transfer with that expiry until it has read a finalized block of slot 2 or later. Its account waits meanwhile, which concerns only the first two slots of a network. Voids that 0.4.0 has settled in slot 1 are still read as expired.

**Test.** `TestPaymentThatIsGivenUpBeforeSlot1Expires`.
