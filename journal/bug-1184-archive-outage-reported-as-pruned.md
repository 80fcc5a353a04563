# 1184: an outage of the archive's server counted as pruning

**Found by** an independent test of the archive (model-labelled).

**How it showed.** `/v1/incoming` answered 410, and `feed --follow` exited 1.

**Cause.** `GetFeedPage`, `Retry` and the gateway each decided whether history was pruned, and ignored `ErrArchiveUnreadable`.

**Fix.** `sdk.Call` decides it once, and adds `ErrInconclusive` unless every source has said so.

**Test.** `TestFeedIsPrunedOnlyIfEverySourceSaysSo` and `TestFollowFeedOutlastsAnOutageOfTheArchive` fail on 0.4.0. Its script passes.

**Cost.** A call that every node refuses as pruned is made twice, with a probe of each node in between. A damaged file now gives 503 instead of 410. [One meaning of pruned](one-meaning-of-pruned.md) has the design and the measurements.
