# 1700: a slow second node held the results that the current node had

Found by an independent test of [hedging](hedging.md) (model-labelled), which had introduced it. 0.4.0 does not have it.

The link to the current node stalled for 250 ms about every 0.7 s, and each request to the second node waited 1.5 s. Payments took up to 3.3 s.

**Cause.** A second node's proof cancelled the read at the current node, and excluded further ones until the second node's blocks had arrived. The timeout for those was twice that node's own round trip.

**Fix.** The two reads run side by side. Each applies consecutive finalized blocks from a position that was read, and a block's second application changes nothing, as with a retry or another process. No other read waits for a block that is being downloaded from the second node, which it did for 50 ms. The cancellation, its semaphore and `runExclusively` are deleted.

Fetching the blocks first and cancelling only then was rejected on paper: the cancelled read may have a later proof, whose result would be delayed.

**Test.** `TestSlowSecondNodeDelaysNoResult` compares each of 150 payments with its wait when no other node answers, for eight kinds of slowness. All eight fail without the fix. The script's p50 and maximum went from 1.77 and 3.33 s to 0.32 and 0.87 s.

**The gain remains.** The script's control has the same stalls and a healthy second node. Runs of 24 s with about 240 payments alternated on a shared machine. The 40 banks' load of the first measurement was not repeated.

| | p50 in s | p99 in s |
|---|---|---|
| 0.4.0 | 0.27, 0.25, 0.29 | 0.64, 0.56, 0.92 |
| Before the fix | 0.25, 0.23, 0.23 | 0.43, 0.44, 0.42 |
| After | 0.25, 0.23, 0.23 | 0.45, 0.41, 0.43 |

**Cost.** A block that both reads need at once is downloaded from both nodes. That was not measured.
