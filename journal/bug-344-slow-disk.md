# Bug 344: on a slow disk a signer fell behind and blamed the clock

**Found by** an independent test of the signer (model-labelled).

**How it showed.** With 1.3 slots for each `fdatasync`, votes were up to 10.6 slots late while `/health` was 200, and the log reported a clock difference.

**Cause.** The event loop reads no frame during a write, and then voted for the oldest waiting offer at once, so the backlog grew. A status that had waited looked like a wrong clock.

**Fix.** SIGNER-DISK-1. After writes of a slot or more, the signer first reads the waiting frames and votes only for the best offer. It names the disk in its log and in a 503. The conditions for a vote are unchanged.

**Test.** `TestSlowDiskIsReportedAndItsBacklogSkipped`, which failed while `RecordWriteDuration` was empty.

**Cost.** After one slow write, the next vote waits a tenth of a slot, and older offers get no vote.

**Rejected, and what remains.** A general age limit of four slots for offers would have left the votes four slots late, and would forfeit late votes on a healthy disk. Time stamps in the links' goroutines need a queue, since those block too.
