# 1304: one slow response kept every node syncing after an outage

**Found by** an independent test of guards (model-labelled).

**How it showed.** A member without stake announced a false head, and sent one response at 11 KiB/s. Nothing was finalized for 150 slots.

**Cause.** A member's first fetch set `is_fetching`, and only the time for each 32 KiB was bounded ([bug 307](bug-307-large-block-timeout.md)).

**Fix.** Fetches delay readiness by two slots (`fetching_ms`), and that time starts again only when a certificate raises the head's `justified_slot`. They go on in the ready node. A checkpoint sync asks another member while a request is slow. Ignoring members without stake was rejected: one with stake can do the same, and a bank's node may have the only current store.

**Tests.** The vector `readiness/outage_endless_fetch`, and the cases `sync/endless_response` and `join/endless_*`. The first two failed without the fix. The script passes.

**Cost.** After an outage, a node can be ready before a better uncertified chain has arrived from under a third of the stake.

**A lead.** A member can offer an old anchor whose chunks nobody else keeps, and send them slowly. coot leaves such a download. That was shown only by a unit test, and not tried on heron and teal.

Each client's fix, tests and figures: [heron](bug-1304-heron-endless-response.md), [coot](bug-1304-coot-slow-responses.md), [teal](bug-1304-teal-slow-responses.md).
