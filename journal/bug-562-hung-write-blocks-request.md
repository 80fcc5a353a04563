# Bug 562: a request whose write to the outbox hung got no 503

**Found by** an independent test of the gateway's fixes (model-labelled). With `pwrite64` delayed by 120 s, a PUT had no answer in 40 s. Health and later requests got 503.

**Cause.** Once the loop had started a command, `execute` waited without a limit, and the write precedes its result. `Deliver` had the same mistake if the transaction that finished it hung.

**Fix.** A caller whose context has ended returns once its command has run and the file is stalled. No command writes any more: it reads its own frames from the buffer, and a large buffer is flushed between commands. `Enqueue` reports `ErrPossiblyQueued`, and the payment is sent when the write returns.

**Tests.** `TestHungWriteDoesNotBlockEnqueue` and `TestHungWriteOfResultDoesNotBlockDeliver`.

**Cost.** A block's records are buffered whole, for which the buffer was reserved already.

**Alternatives and mistakes.** A timeout in `execute` alone is unsafe: its callers share variables with the command, and `Enqueue` reads one to decide between "stored nothing" and `ErrPossiblyQueued`. For that reason a *read* that hangs inside a command held that one caller until bug 651.
