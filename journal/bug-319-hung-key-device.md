# Bug 319: a hung or failed key device blocks requests, other accounts and SIGTERM

**Found by** an independent test of the bank's programs (model-labelled). Requests got no answer while health was 200.

**Cause.** The only submitting goroutine called the device without a timeout, and `Close` waited for it. A signing error was retried without telling callers or the health check.

**Fix.** The outbox makes every key lookup, and every signature with a key that is not in memory, on a goroutine that it can abandon. A key is stalled if none of its calls has ended for 5 s, so a queue at a slow device does not count. A stalled key gets no further call. After 5 s of failures, a gateway's waits for that account and its health get 503; a command goes on retrying. The timeout is not in `keyloader`, where it would miss a bank's own signer and break a member key that needs a person's approval.

**Tests.** `TestFaultyKeyDeviceStopsOnlyItsAccount`, which failed before.

**Cost.** Each key that hangs delays the other accounts once, by 5 s. One account's failed device makes the whole gateway's health 503. A call that never returns needs a restart.
