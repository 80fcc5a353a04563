# Bug 117: a lookup reported another sender's rejected transfer

Found by an independent test of the bank-side leads (model-labelled). `transfer status` exited with 3 for a settled or pending UETR. `receipt get` and the dashboard did likewise.

**Cause.** They took the first transfer with the UETR, and fell back to incoming ones.

**Fix.** The commands report only a single outgoing payment, or that of `--sender`, and otherwise list the senders. The dashboard shows every transfer that its lookup returns.

**Test.** `TestStatusOfIncomingTransferNeedsItsSender`. The dashboard's list has no test.

**Cost.** An incoming payment needs `--sender`. With `--gateway`, the dashboard still shows only the gateway's 409 for a UETR that two own accounts have used.

**Alternatives and mistakes.** Preferring a settled transfer is wrong too: anyone can settle one cent under the UETR. The first fix lost the direction after `--wait`; the control of bug 115 showed it, and `TestStatusWaitsForOutgoingPaymentWithoutSender` covers it.
