# 1480: trickled chunks of an outdated anchor held teal

**Found by** an independent test of the nodes (model-labelled), as a lead from the code beside 1540. A Go test showed it; the script of 1540 does not.

**Cause.** teal left a download only when all its requests had been silent for the stall timeout. A member that alone had the chunks of an old anchor, and delivered one within each timeout, kept it until the last chunk.

**Fix** (SYNC-FETCH-3, step 6). Once a download has lasted the stall timeout and has a slow request, teal asks the peers that failed to serve its chunks and have finalized a later epoch for their anchors. The chunk requests continue meanwhile. It changes to an anchor that is later and verifies. Each change doubles the timeout, so a member that always answers `unavailable` cannot restart a download on a slow link for ever.

**Test.** `TestTrickledChunksOfAnOutdatedAnchorDoNotHoldAJoiner` failed without the fix. The script of 1540 has teal ready after 5.7 s (one run; its tester had 6.5 s before).

**Cost.** At most one anchor request in each wait of such a download. A change discards the old anchor's block and partial chunks; complete chunks are reused by their roots.
