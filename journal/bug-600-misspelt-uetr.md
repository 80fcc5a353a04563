# Bug 600: a misspelt child of `PmtId` made a second payment

An independent test of the bank's programs (model-labelled) gave the lead, which was then reproduced on a devnet. A settled transaction came again under another `MsgId` with `Uetr` for `UETR`, and settled again.

**Cause.** The children of `PmtId` were looked up by name, and any other was ignored. Without `UETR`, one is derived from `MsgId` and the other ids, so a misspelt `InstrId`, `EndToEndId` or `TxId` changed it too.

**Fix.** `checkStructure` refuses new payments for an unknown child, an id within another, or text directly in `PmtId`.

**Test.** `TestMisspeltElementNeverChangesPayment`, `TestRestrictUnreadContent`.

**Cost.** A proprietary child of `PmtId` must be removed.

**Alternatives.** Reading `Uetr` as `UETR` would pay again a file that an earlier release paid under the derived UETR. An error for the whole file would lead its user to correct it, with the same result. As a restriction, that file still reports its results. CSV headers do not have the fault: `TestRefuseMisspeltColumn` passed before the fix.
