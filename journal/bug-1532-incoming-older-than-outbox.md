# 1532: after a restart, the incoming page was older than the outbox

Found by an independent test of the reads (model-labelled). With only a stale node, `/v1/incoming` gave a complete page without a credit that the outbox had stored as settled.

**Cause.** The stored position became [the minimum](minimum-position.md) only in `SumQueued`, which only the balances call. The property test asked for a balance first, and so hid this.

**Fix.** Every transaction of the outbox's loop passes the stored position to the verifier, the first one before `Open` returns. `SumQueued` no longer does.

**Test.** `TestFirstAnswerIsNotOlderThanTheOutbox` restarts the gateway for each route, and failed before. A stale node may still serve earlier blocks, in a page with `is_complete: false`.

**Cost.** One mutex for each transaction.
