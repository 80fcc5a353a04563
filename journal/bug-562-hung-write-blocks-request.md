# Bug 562: a request whose write to the outbox hangs gets no 503

**Found by** an independent test of the gateway's fixes (model-labelled). With `pwrite64` delayed by 120 s, a PUT had no answer in 40 s. Health and later requests got 503.

**Cause.** Once the loop has started a command, `execute` waits without a limit, and the write precedes its result.

**Open.** No fix was tried. A timeout in `execute` alone is unsafe: its callers share variables with the command, and `Enqueue` reads one to decide between "stored nothing" and `ErrPossiblyQueued`. A fix has to return only after the command has run, and each caller has to cope with an outbox that then continues.

**Tests.** `TestHungWriteDoesNotBlockEnqueue`, an expected failure. It also requires that the payment is finalized after the write returns.
