# 1514: one silent file hid every later file of its server

**Found by** an independent test of the archive (model-labelled).

**How it showed.** `export --follow` asked for that file at 0, 91 and 183 s, and never for the later ones.

**Cause.** The fix of 1442 suspended the whole server after any timeout, and each retry began with the same file. In 0.4.0 the export did not continue after that file either.

**Fix.** A timeout suspends its file. The reader then requests the manifest, and only that timeout suspends the server. A shorter timeout for every request after a first one was rejected by reasoning: it would fail a server that is merely slow.

**Test.** The silent files of `TestExportStoresEveryBlockThatASourceServes` and `TestFeedIsPrunedOnlyIfEverySourceSaysSo` fail without the fix. `TestTimeoutSuspendsTheServerOnlyIfItsManifestIsSilentToo` states the rule. Its script passes.

**Cost.** By the timeouts, a server that goes silent after its manifest was read holds a reader for 60 s instead of 30 s. One that is silent from the start still costs 30 s, and so does each silent file.
