# Bug 651: a hung read of the outbox held its caller

**Found by** reading the fix of bug 562 (model-labelled), and reproduced in a Go test only. `Enqueue`, `Deliver`, `Lookup` and `ListDropped` ignored their timeouts for as long as a read hung, and the health check did not name the disk.

**Cause.** Reads were not monitored, and a command reads in the middle of using its caller's memory.

**Fix.** A read that has hung for 5 s is a stall, and a caller whose context has ended returns. Before it does, and while the read cannot end, it gives the command a copy of its batch. The command completes when the disk answers, so `Enqueue` reports `ErrPossiblyQueued`.

**Test.** `TestHungReadDoesNotBlockItsCaller` failed before. It also changes the batch after the call has returned.

**Cost.** Two uses of a mutex for each read.

**Rejected.** Failing the read would stop the outbox for a fault that may end. Copying every batch in advance costs a large import's memory again.
