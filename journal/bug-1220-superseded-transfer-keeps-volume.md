# 1220: one superseded transfer kept a volume on coot's disk

**Found by** an independent test of the nodes (model-labelled).

**How it showed.** A superseded transfer of an idle account kept up to 4 MiB of pruned transfers.

**Cause.** A volume was deleted only when the finalized nonces had passed all its entries.

**Fix.** Once an epoch, a volume with at most 1,024 other entries, all of idle senders, is deleted after those were appended again and fsynced. A sender's entries move together or not at all, because HOLD-3 is derived from their order. So a volume stays if its sender also has an entry in one that is still needed. The format is unchanged.

**Test.** `TestSupersededTransfersKeepNoSettledOnes`, which failed before, and `TestCompactionKeepsASupersededChainInOrder`, which guards the order. In the script coot keeps none of 12 rounds, and 1,040 KiB.

**Cost.** While such entries exist, each epoch reads the log once more and writes up to 3 MiB. This was not timed.
