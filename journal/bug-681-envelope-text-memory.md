# Bug 681: one upload of 200 MB took a gateway to 790 MiB

**Found by** an independent test of the bank's and the operator's tools (model-labelled). The message had a header with 200 pieces of text, separated by `<CpyInd>false</CpyInd>`.

**Cause.** The fix of bug 519 keeps the text of the envelope's elements. Each marker or application header reset the limit of 16 MiB, as a transaction does.

**Fix.** Only the parts of the message reset it, so such a file is refused.

**Test.** `TestMarkersDoNotResetEnvelopeSizeLimit` failed before.

**Cost.** An envelope with over 16 MiB on one side of the message is refused also if it has markers.

**Rejected.** Keeping only the start of each text would leave the open elements' names and namespaces, which the decoder holds, under the same renewed limit.
