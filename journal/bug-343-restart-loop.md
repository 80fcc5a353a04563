# Bug 343: a signer in a restart loop was mostly healthy

**Found by** an independent test of the signer (model-labelled).

**How it showed.** With a full log disk, each process exited at its first signature. It was healthy in most scrapes, and no signer alert could fire.

**Cause.** The four slots that may pass without a vote counted from the start of the process, which lived for three.

**Fix.** Unless the signer was connected before genesis, `/health` is 503 until the process has voted. `PuddlewickSignerNotVoting` looks back 24 s for a signer that has not voted, so one restart raises no alert and a loop raises a lasting one.

**Test.** `TestSignerIsUnhealthyUntilItsFirstVote`, which failed before the fix, and a case in `deploy/prometheus/alerts_test.yaml`.

**Cost.** A signer is unhealthy for three slots after a start, or seven without its record. After a longer downtime or without a record, the alert fires until its first vote.

**Rejected, and what remains.** A test append at start-up would cover only a full log disk, and not bug 517.
