# Bug 533: a checkpoint sync gave a false `chain_reorg`

Found by an independent test of the stores' fixes (model-labelled).

**How it showed.** heron and coot reported a reorg of blocks that had been finalized.

The fix of bug 333 caused it. A node that cannot tell now ends the stream.

## heron

heron took an old head that was not on its stored chain for an orphan, even if its history had a gap at that slot. It now tells the two apart, and at a gap ends the streams that have `head` or `chain_reorg`. `beacon_reorgs_total` and the log had the same mistake, and now count only known reorgs. `TestCheckpointSyncPastAnUnfinalizedHeadEndsHeadStreams` failed without the fix. In `false_reorg_event.py` and its control, heron sends no event. The cost is that those subscribers must reconnect. If a reorg across a checkpoint sync is known, its `depth` counts from the old finalized block, so it can be too high.

## coot

coot took an old head that was missing from its canonical index for an orphan. It now remembers a checkpoint sync since the last `head` event. If the old head is then not known to be canonical, it ends the streams that have `head` or `chain_reorg`, after their queued events. It does the same if the old head is below its earliest block. A checkpoint sync also no longer counts in the reorg metric or logs a reorg; that part has no test. `TestCheckpointSyncEndsHeadStreamsWithoutAReorg` fails without the fix. `false_reorg_event.py` and its control pass. Cost: those subscribers must connect again.

## teal

teal sent no false event, but closed only the streams with `chain_reorg` when it could not tell. It now also closes those with `head`. Test: `TestCheckpointSyncClosesTheHeadAndReorgStreams`, seen failing with the fix taken out. The script was not run.
