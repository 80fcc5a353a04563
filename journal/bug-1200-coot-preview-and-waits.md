# 1200: coot's preview held the backups back for a whole slot

**Found by** an independent test at scale (model-labelled).

**How it showed.** After a preview, no backup replaced a dead proposer.

**Cause.** `importing_position` named a previewed slot until its end, and a node published previews however old its head was.

**Fix.** A preview counts only in its slot's first third, and none is published after two slots without a block. coot has two waits that follow a measurement. A certificate time of over a slot is now no sample (SEGMENT-PUSH-1), and a probe whose timeout exceeds a slot starts no repair.

**Test.** `TestPreviewCountsAsImportingForAThirdOfItsSlot`, `TestNoPreviewFollowsTwoSlotsWithoutABlock`, `TestCertificateAfterAnOutageIsNoSample`, `TestProbeThatSpansAnOutageStartsNoRepair` and `segments/silent_preview`, which all failed before. With all three clients fixed, the script saw a backup's block.

**Cost.** The first block after two empty slots has no previews, so its parts are verified only when it arrives. This was not timed.
