# 1200: teal reported a preview as an import for its whole slot

**Found by** an independent test of the limits (model-labelled): no backup replaced a silent proposer.

**Fix.** A preview counts only in its slot's first third, and signers are told at that moment (SEGMENT-STATUS-1). Previews stop once the previous slot had no block (PART-PREVIEW-1).

Three other waits followed a measurement or a peer's progress without a cap:

| Wait | Cap |
|---|---|
| For a pushed segment's certificate | A sample of over a slot counts as 0 |
| For the answers to a probe of the links | One slot |
| For the parts of a proposal that is being confirmed, restarted by each part | Two slots |

**Tests.** `TestPreviewCountsAsAnImportOnlyInTheFirstThirdOfItsSlot` and `TestOutageDoesNotLengthenTheWaitForAPushedSegmentsCertificate` failed without the fix. The last two caps and the stop of previews have no unit test. On a network of teal nodes the script gets a backup's block.

**Cost.** A previewed block whose manifest takes over a third of a slot can lose its slot to a backup. Join and restart are not affected.
