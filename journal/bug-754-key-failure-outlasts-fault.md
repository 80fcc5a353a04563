# Bug 754: a key's error outlasted its fault

**Found by** an independent test of the bank's side (model-labelled). After a device had been down for 8 s, most waits of a busy gateway kept failing with its error, although every payment settled.

**Cause.** Only the search for a missing signer cleared the account's failure. A new payment's admission stored the signer first, so that search never ran.

**Fix.** A signature clears a key's failure, and an admission that finds a missing key does too. A search that began before such a retry is repeated if it fails. Its stale error had failed `TestRetiredKeyAtAnotherNodeDoesNotHideAMissingKey` in 37 of 300 runs on a busy machine.

**Test.** `TestKeyFailureEndsWhenANewPaymentFindsTheKey` failed before.

**Cost.** None.

**On real nodes.** With 25 requests a second and a SoftHSM token that failed for 8 s, 143 of 216 later requests failed before the fix, and 0 of 209 after it.
