# 1068: known blocks hid a slow peer while they were being imported

**Found by** `.ci/run`: `TestKnownBlocksInABatchDoNotHideASlowPeer` of teal's syncer failed, and then 8 of 300 runs.

**Cause.** The test was right. A fetch carries its silence across redundant frames, but reported a silence of zero while it processed one. If the slow timer fired at that moment, it restarted in full. In the test a frame is due at the same instant as each timer, so the scheduler decided. A real peer could time its known blocks in the same way.

**Fix.** The silence pauses while a frame is processed, and only a useful frame resets it. The timer waits at least 10 ms, so a long import causes no busy loop.

**Test.** `TestKnownBlocksThatAreBeingImportedAtEachTimeoutDoNotHideASlowPeer` has no tie, and failed 3 of 3 runs without the fix. The flaky test is unchanged, and passed 1,000 of 1,000 runs.

**Cost.** A fetch can be called slow up to 10 ms later than before.
