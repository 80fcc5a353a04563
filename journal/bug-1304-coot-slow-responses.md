# 1304: one slow response kept coot syncing

**Found by** an independent test of the guards (model-labelled).

**How it showed.** After an outage, a member without stake that sent 33 KiB every 3 s kept the node in `fetching`.

**Cause.** An open first fetch delayed readiness for as long as REQ-LIMIT-3 let it run.

**Fix.** Open fetches delay readiness by two slots, counted again when the head's justified position rises, and a pass starts when they have elapsed. A search for SYNC-FETCH-3.5 found three more waits:

- The wait for a response's end was forgotten at the next request, so one known block in each response kept a fetch from becoming slow.
- The queries of SYNC-JUMP-4 ran one after another. The next now starts when the open ones are slow.
- A member could offer an anchor whose chunks no correct peer keeps, and be their only source. If only slow peers serve a checkpoint, the node now asks a peer that lacks it for its anchor, and abandons the download if that verifies and is two epochs later. A claimed horizon is not enough: a liar could then end every download on a slow link.

**Test.** `TestOpenFetchDelaysExitByTwoSlots`, `TestFetchedCertificateRestartsTheDelay`, `TestWaitForAFrameRunsOnAcrossResponses`, `TestSlowArchiveDelaysNoOtherMembersAnswer`, `TestSlowDownloadEndsOnlyForAnOutdatedAnchor` and `sync/endless_response`, which all failed before. The first replaces `TestFirstFetchDelaysExitWhileItMakesProgress`, which asserted the bug. `join/endless_*` passed before. The mutant of `member/repeated_blocks` survived the fix, because its fetch now becomes slow; it disables that guard too. With all three clients fixed, the script saw finality 6.05 s after the restart.

**Cost.** A node whose only source of a better head needs over two slots for a block can become ready with `old_head`; the fetch goes on. The join and restart times are in [1107](bug-1107-coot-certified-head.md).
