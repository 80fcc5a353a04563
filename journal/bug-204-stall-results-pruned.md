# Bug 204: a stall's results were pruned as they became final

Found by an independent test of the nodes (model-labelled).

**How it showed.** Results lost: pruning nodes delete a stall's results within a slot of their becoming final.

NODE-STORE-5 counted retention from a block's slot. It now counts from the block's finalization on that node. A limit derived from `justified_slot` would need no stored times, but certificates can continue without finality. The conformance case `sync/retention_after_stall` failed on all three clients before. The script passes as soon as one client keeps the results, so its log has to be read.

## heron

heron pruned by the finalized epoch alone. With `--retain-epochs` it now stores, for each finalized epoch, the clock slot of its latest finalization, in the batch that finalizes. It prunes only up to the latest of those that is a whole retention period old. `TestRetentionCountsFromFinalizationAcrossRestarts` failed without the fix. The script and its control pass, and its log shows `settled` on each client. (The script passes as soon as one client keeps the results, so the log matters.) Blocks can stay up to an epoch longer than before, and a node that turns retention on frees nothing for one period. Two older tests expected pruning with a stopped clock; they now advance it by the period and assert the same.

## coot

coot pruned by the finalized epoch alone. Its table now has one row for each epoch of the clock, with the finalized slot and the time, and a block is deleted only when its row is `--retain-epochs` old. `TestRetentionCountsFromFinalization`, which includes restarts, failed before. The script and its control pass. Cost: a block stays up to about an epoch longer, so `TestRetentionPrunesOldHistory` now expects slot 21 instead of 24. A first version pruned only when the finalized epoch rose, so it deleted nothing during a second stall; it now also prunes when the head's epoch changes.

## teal

teal pruned by a block's slot alone. It now stores the finalized slot with the clock slot once an epoch, and prunes only what was final the whole period ago. It keeps the block before an empty cutoff slot, which the backfill would otherwise fetch again. Test: `TestRetentionCountsFromFinalizationAcrossARestart`, seen failing with the fix taken out. The scripts and their controls pass. Cost: a stall's blocks stay for the retention period after it.
