# Bugs 907 and 908: a closed or blocked log stream stopped teal

**Cause.** teal wrote each log line directly to its stream, at times with the chain's lock held. A full pipe blocked that write, and a closed pipe or SIGHUP ended the process.

**Fix.** Package `logstream` queues the lines, writes them on its own goroutine and drops what does not fit. The node does not exit on SIGPIPE or SIGHUP.

**Test.** A unit test covers the writer. No test of teal's sends the signals to a process.
