# 1036: a gateway whose readers had stopped looked healthy

Found by an independent review of the promises (model-labelled).

**Cause.** The check required only that a read ended without an error, which a stale node allows.

**Fix.** It fails if the outgoing or the incoming reader is over 8 slots behind a proof that the gateway has verified. A stall cannot cause that.

**Test.** `TestStoppedReadersFailTheHealthCheck` failed before.

**Cost.** One more command of the outbox's loop. A gateway whose nodes are all cut off has [its own check](bug-1036-cut-off-gateway-is-healthy.md).
