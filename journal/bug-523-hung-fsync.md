# Bug 523: a hung fsync hangs PUT and SIGTERM, with health 200

**Found by** an independent test of the bank's programs (model-labelled), which delayed the outbox's fsync by 120 s.

**Cause.** The wait for an fsync ignored the caller's context, `Close` waited too, and nothing recorded how long the call had taken.

**Fix.** The outbox times its writes and fsyncs, as it does the lock (bug 315). After 5 s, health is 503, calls whose context has ended return, with `ErrPossiblyQueued` where it applies, and `Close` returns an error.

**Tests.** `TestHungFsyncBlocksNeitherCallersNorClose`, which failed before. In the script, the program exits on SIGTERM, but stays a zombie while strace holds its thread.

**Cost.** An fsync of more than 5 s gives the waiting callers 503. If a read or a write itself hangs, the callers of that one transaction still wait, because it is using their memory.
