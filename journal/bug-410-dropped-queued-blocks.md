# Bug 410: coot dropped queued blocks

Found by the conformance suite.

**How it showed.** The case `gossip/divergence` failed now and then on coot, on a busy machine.

## coot

coot dropped every accepted block past the eighth in its import queue, whatever its size, and gossip then ignored it as a duplicate. The queue now takes further blocks while it stays within 4 MiB. `TestBurstOfSmallBlocksIsImported` imported 8 of 32 blocks before. With twelve copies of the case and eight busy loops on two cores, 36 of 36 runs pass. Cost: up to 4 MiB.

A second case, `hostile/gossip_malformed`, failed once on a busy machine. A banned peer counted as unauthenticated, so passing 512 KiB closed its connection before the goodbye was written. That limit now applies only to peers that have never authenticated. `TestByteLimitDoesNotApplyToAPeerThatWasAuthenticated` failed before, and the case passed 24 of 24 runs on two cores.
