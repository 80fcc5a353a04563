# Bugs 907 and 908 in heron: its log could stop the node

**Cause.** Go ends a program that writes to a closed standard error, and SIGHUP ends it by default. A log record was written by the goroutine that made it, so a full pipe blocked the import or the slot loop.

**Fix.** heron ignores SIGPIPE and SIGHUP. Records go to a queue of 1 MiB, which one goroutine writes. When it is full, records are dropped, and their number is logged once the stream moves again. The exit waits at most a second for the queue.

An unbounded queue was rejected, since it turns a blocked log into exhausted memory. So was a non-blocking descriptor, whose mode other processes share.

**Tests.** `TestNodeSurvivesSIGHUPAndALogThatIsClosedOrBlocked` runs the program. `TestBlockedLogDropsRecordsAndReportsTheirNumber` covers the queue.

**Cost.** A SIGKILL or a panic loses the records that are still queued.
