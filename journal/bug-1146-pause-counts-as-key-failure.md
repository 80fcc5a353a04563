# 1146: a paused process took a key in memory for a hung device

Found by an independent test of the outbox (model-labelled).

A load that was suspended for 5 s had whole batches refused, with "the device or file has not answered for 5s".

**Cause.** `stallMonitor` measured elapsed time, whether or not the process had run. The file had the same test.

**Fix.** Its clock advances by at most 200 ms between two readings, and a timer reads it while a call is active. A key file can hang like a device, so the search for a key keeps its timeout.

**Test.** `TestPauseOfTheProcessIsNoStall` suspends the test process, for a key and for the file.
