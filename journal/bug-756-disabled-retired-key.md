# Bug 756: a retired key that no longer signed stopped its account

**Found by** an independent test of the bank's side (model-labelled). After a rotation, the old key was destroyed or disabled in its device. Every payment of the account got 503, although the new key was there.

**Cause.** Only a node's refusal of a signature made the outbox ask for the current key, and the old key made no signature.

**Fix.** After a key fails to sign a transfer or to derive its tag key, the outbox asks for the head's key. In a comparison of business details, a key's failure counts only if no other key decides.

**Test.** `TestRetiredKeyThatDoesNotSignIsReplaced` and `TestDisabledKeyFailsOnlyAComparisonThatNeedsIt` failed before.

**Cost.** One account query for each retry while a key fails.

**Rejected.** Treating a failing key as a missing one would let a match accept wrong details during a device's outage.
