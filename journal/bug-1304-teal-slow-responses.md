# 1304: one slow response kept teal syncing

**Found by** an independent test of the guards (model-labelled): after an outage, a member without stake kept every node in `fetching`.

**Cause.** A member's first fetch delayed readiness for as long as bytes arrived. Three other waits had the same mistake.

| Wait | Fix | Test, which failed without it |
|---|---|---|
| Readiness, for an open fetch | Two slots, restarted by a certificate (`fetching_ms`) | The readiness vectors |
| A download, for the chunks of a slow request | Once nothing else is missing, another member is asked for them. Slow requests leave their slots to others | `TestSlowMemberDoesNotHoldItsChunks` |
| A pass, for an anchor, its block, chunks or a pin that no other member had | After `max(2 slots, 5 s)` it starts again, with that member last and twice the timeout | `TestUnverifiedResponseDelaysAPassByATimeoutThatDoubles`, for the anchor and the pin |
| A pass, for known blocks in separate responses | The silence runs on across a fetch's requests | `TestKnownBlocksInSeparateResponsesDoNotHideASlowPeer` |

`TestFetchingTimeReachesTwoSlotsUnlessACertificateOrAPeriodRestartsIt` covers the timer. On a network of teal nodes the script has finality 5.9 s after the restart, with 1 s slots.

**Options not built.** Giving up at the slow timeout of 500 ms would make a correct peer on a slow link fail for ever. Leaving the request open while the pass goes on would start a replay of the whole chain. Repeating every slow chunk request at once would double the traffic of a congested link.

**Cost.** Such a member still delays a restart by two slots. A correct response that takes longer than the timeout is repeated, if some other member is connected but lacks the data. No cost in join time was measured ([1107](bug-1107-teal-certified-head.md)).
