# 1015: an answer was called current without a proof

Found by an independent review of the promises (model-labelled). `account show`, `account list`, `feed`, `receipt pin` and `governance status` accepted a proof of the open slot if it reached the heads that the nodes reported.

**Cause.** [That level](recent-proofs.md) rested on one correct and timely node.

**Fix.** `CallRecent` is removed, and each of them waits for the proof that closes the slot. `--wait-for-closed-slot=false` answers at once, and marks the answer as outdated unless it is proved current.

**Test.** `TestProofInTheOpenSlotIsNotCurrent` replaces `TestRecentAnswerDoesNotWaitForTheNextSlot`, which asserted the opposite on the same chain.

**Cost.** Those commands wait for the rest of the slot, up to 6 s by default. The times are in [the minimum position](minimum-position.md).
