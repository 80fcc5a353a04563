# 1200: a preview held back heron's backups for a whole slot

Found by an independent test of the limits (model-labelled).

**How it showed.** After a preview, no backup replaced a dead proposer.

**Cause.** An accepted preview was reported as `importing_position` until the slot ended.

**Fix.** It counts only in the slot's first third (SEGMENT-STATUS-1). heron already had the new condition of PART-PREVIEW-1. Two waits that follow a measurement got a cap: the time to the initial segment's certificate counts as 0 above a slot, and a probe's timeout is at most a slot.

**Test.** `segments/silent_preview` and `TestCertificateAfterAnOutageDoesNotLengthenTheTimeout` failed before. The probe's cap has no test.

**Cost.** A backup may compete with a proposer whose previewed block has no manifest after a third of the slot. Join and restart are not affected.
