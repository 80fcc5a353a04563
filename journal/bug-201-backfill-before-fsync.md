# Bug 201: backfilled history was served before it was durable

Found by an independent test of the operator's tools (model-labelled).

**How it showed.** Finalized blocks lost. heron serves backfilled history, and passes `audit`, before it is on disk; coot does for a moment.

SYNC-BACKFILL-1 did not say that FC-FINAL-3 covers backfilled blocks. It now requires the fsync first.

## heron

heron published a backfilled block with a Pebble batch that nothing fsynced. An fsync after the batch would not do, because Pebble shows a write before its fsync and several queries read the store directly. So heron first fsyncs a staging record that no query reads, then publishes the block, and repeats the publication at start-up. Start-up also joins stored history again, so `earliest_slot` does not go back. `TestBackfilledBlocksSurvivePowerLoss` failed without the fix. All three scripts pass, and so do the controls of the two for heron alone. The cost is a second fsync for each backfilled block.

## coot

coot published each backfilled block at once and committed every 32 blocks. It now verifies the blocks of a response, commits them together (at most about 1 MiB at a time), and only then serves them and lowers `earliest_slot`. `TestBackfilledBlockIsDurableWhenVisible` failed before. `backfill_lost_in_power_loss.py` and its control pass. Cost: one commit for each response or MiB, and that much memory.

## teal

teal made each backfilled block readable and lowered `earliest_slot` at once, but committed only after the whole response. It now collects up to 1 MiB of blocks, and inserts and commits them under the store's lock. After a failed commit no read succeeds. Handoffs had the same mistake and are committed at once. Test: `TestCheckpointSyncBackfillAndRetention`, seen failing with the fix taken out. The scripts and their controls pass. They had never hit teal's window. Cost: a commit for each MiB and each handoff.
