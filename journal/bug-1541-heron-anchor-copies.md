# 1541: on a slow downlink, heron downloaded many copies of the anchor block

Found by an independent test of the nodes (model-labelled). The fix of [1304](bug-1304-heron-endless-response.md) caused it.

**How it showed.** With a block of 3.2 MB, ten members and 2 Mbit/s, a join took 37 s, against 19 s with 0.4.0, and 2.2 to 3.4 times the checkpoint's bytes.

**Cause.** A hedged request knew only complete frames. On the node's own slow link every copy is slow, so it started one at each member. A hedged request for chunks asked for 16 at once.

**Fix.** A request reports each 32 KiB. A duplicate is cancelled after 256 KiB unless it is more than twice as fast as the request ahead of it, and the next starts much later. A duplicate request for chunks starts with one, and doubles that only while it outpaces the other requests.

One run of the script for each step, on a shared machine:

| Step | Bytes, relative to the checkpoint | Seconds |
|---|---|---|
| Cancel duplicates; a further one after 8 s, or after a silence | 4.9 | 83 |
| Also count parts of chunks as progress (removed again) | 2.2 | 37 |
| Instead start with one chunk | 2.2 | 38 |
| Also ignore silence once bytes have arrived, and wait 32 s after a cancellation | 1.5, and 1.6 in a second run | 25, 27 |

The wrong guess was that a cancellation frees the link. The server has probably queued up to a stream window (1.25 MiB) by then. Those bytes are invisible to the request, and make the remaining one look silent, which started further copies. This was inferred from the timing, not traced.

**The repair of a damaged block** had got a deadline of 8 slots, which a full block on a slow link never met. It is now hedged, and has that deadline only while some damaged block is not yet marked as unavailable.

**Test.** `TestSlowDownlinkCarriesAboutOneCopyOfABlock` runs the real timers in virtual time, and counts requests and bytes; `TestNoOtherTaskRequestsASlowAnchorBlock` cannot see them. It and `TestDamagedBlockIsRepairedOverASlowLink` failed before. Only the script covers the size of a duplicate request for chunks.

**Cost.** The one duplicate that SYNC-FETCH-3 requires remains: 0.4.0 took 1.1 times the bytes and 19 s, beside that second run. If the first two servers both send slowly, the third is asked after 16 frame timeouts, or 64 if they were about equally fast, instead of 2.
