# Bug 706: the fence of an old record can be too low (open)

Found by an independent review of the changed promises (model-labelled), by reading. It was not shown on a network.

**How it showed.** Assumption A2 has excluded an old record on a delayed link since the fix of bug 225. The promise of 0.2.0 included it.

**Cause.** The fence allows for a link's delay only if the record is missing, or the head is recent (SIGNER-FENCE-1).

No fix was tried. Allowing for it at every start would make each restart skip six slots. `TestFenceOfAnOldRecordCoversTheCurrentSlot` is the expected failure.
