# Bug 796: a repeated revocation succeeded with one of two serials

**Found by** an independent test of the fixes of the operator's tools (model-labelled).

**How it showed.** An interrupted run had revoked the first serial on a minority branch. The repetition revoked the second, and exited 0 although a reorg had undone the first.

**Cause.** The last check against the finalized state ran only after several operations of one run.

**Fix.** It runs whenever the key has several serials left.

**Test.** `TestRepeatedRevocationConfirmsTheEarlierSerial` failed before.

**Cost.** One more read of the registry.
