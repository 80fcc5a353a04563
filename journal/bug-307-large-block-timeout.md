# Bug 307: a large block on a slow link was never fetched

Found by an independent test of joining and syncing (model-labelled).

**How it showed.** A large block or chunk on a slow link is never fetched, so a join or a backfill never ends.

REQ-LIMIT-3 counted only complete frames as progress. It now also counts each 32 KiB, so a slow member's first fetch can delay exit (b) for longer.

## heron

heron had one deadline for a whole frame. Each 32 KiB now extends it. `TestFrameTimesOutOnlyBelowTheMinimumRate` failed without the fix. `slow_servers_starve_joiners.py` and `large_block_blocks_join_in_stall.py` pass. In `large_block_never_fetched.py` heron backfilled to slot 0 with 7.2 MB and no exclusion. That run had the other two clients unfixed, so only its lines for heron count. A peer at the minimum rate can keep one fetch open for longer.

## coot

coot's timeout covered a whole frame; each further 32 KiB now restarts it. Two more causes showed in its code. Its server released 64 KiB at a time under `--serve-rate`, and now releases 16 KiB. And a checkpoint sync asked every slow server for the same first chunks; it now repeats a chunk only after all have been requested. `TestProgressReaderRestartsTheTimeoutOnlyAfterEnoughBytes` tests only the new reader, and the other two changes have no Go test. All three scripts pass, and the controls of the two that join; coot joined from slow servers in 38 s where the rate allows 32. Cost: a peer that sends just enough can hold a fetch open for a whole frame.

## teal

teal timed whole frames, and had a second timer on a member's first fetch. Each 32 KiB now restarts the timeout, and the second timer is gone. Test: `TestProgressWithinAFrameRestartsTheTimeout`, seen failing with the fix taken out. The scripts pass; their controls were not run. Cost: a slow peer's first fetch can delay readiness for longer.
