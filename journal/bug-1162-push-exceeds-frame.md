# 1162: a valid segment exceeded the push frame

**Found by** an independent test of segments (model-labelled).

**How it showed.** A segment with 12,288 transfers and four large operations had 2,110,552 bytes, and coot banned its builder.

**Cause.** SEGMENT-PUSH-1 limited the transfers, and frame 26 the bytes.

**Fix.** A segment that does not fit is gossiped. The specification now says for all frames that a sender checks its receiver's limit.

**Tests.** One in each client; there is no conformance case. The script passes.

**Cost.** Such a segment takes gossip's further hops.

Each client's fix, tests and figures: [heron](bug-1162-heron-oversized-push.md), [coot](bug-1162-coot-push-size.md), [teal](bug-1162-teal-push-size.md).
