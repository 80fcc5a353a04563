# 1582: a server that fails for every block file holds a search for all of them

Found by an independent test of the archive's fixes (model-labelled). The fix of [1566](bug-1566-unavailable-file-hid-other-transfers.md) has caused it.

**Steps.** Send a payment, let a node prune it, and export about 60 files with `--file-slots 1`. Serve the archive so that `manifest` is delivered, and each block file gets HTTP 504 after 1 s. Run `transfer status ID --node PRUNED --archive FAILING --archive INTACT`.

It requests all 62 files, one after another, and answers after 62 s. If the manifest fails too, it takes 1 s. The time grows with the archive, which gains 450 files a day by default.

**Promise.** [The archive](../docs/operator/archive.md): "If one is damaged or forged, the reader uses the next" (H7). The answer is right, and an archive may delay a reader, but here no limit applies short of the archive's size.

**Cause.** `FindTransfer` limits only the failures with `errNoProgress`. After any other it reads the manifest again and continues, and a failed file never ends the bisection.

**0.4.0** answers after 3 failed requests, in 3 s.

**Fix.** One limit replaces the count of timeouts: a search leaves a location once its failed requests, after the first, have taken 5 s. A count of all failures was rejected by reasoning, because a few files with a quick 403 would bring back 1566. A missing or damaged file still does not count.

**Test.** `TestSearchLimitsTheTimeOfFailedRequests` fails without the fix. Its script passes.

**Cost.** If the only location has several slowly failing files, the answer can be `inconclusive` for a transfer in an intact one.
