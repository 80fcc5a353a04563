# 1306: a forged branch exhausted the memory

Found by an independent test of the guards (model-labelled). A head with unsigned ancestors added 1.5 GiB to a gateway in 6 s.

**Cause.** The only limit of the unfinalized branch was 16,384 blocks.

**Fix.** The branch may have 524,288 transfers of the member beside two for each queued payment. One read may download a full block for each slot since the finalized one, and four more. A node that exceeds either is left. If all do, the head is not read until finality advances. A check of each block's slot against the clock was rejected, because a slow clock would then hide every head.

**Test.** `TestForgedBranchIsNotReadToItsEnd` failed before. The script passes, with 255 MiB added.

**Cost.** In a stall in which other outboxes of the member send over 524,288 transfers, payments are not reported as included.
