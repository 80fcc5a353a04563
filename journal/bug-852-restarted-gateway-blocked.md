# Bug 852: in a stall, a restarted gateway sent nothing from a shared account

**Found by** an independent test of the bank's tools (model-labelled).

**How it showed.** Two gateways had paid from one account in a stall. One restarted and got a payment at once, which expired after 45 slots with health 200.

**Cause.** The outbox adopts another outbox's transfer only if its signature verifies under the bank's key. The restarted process applied the head's blocks before it had that key. Finding a key made it apply them again, but only on the path of a submission: the admission of a new payment stored the key without that. Finality would have repaired it, and a stall has none.

**Fix.** Both paths call `setSigner`. The deletions of protocol version 3 alone would not have ended it.

**Test.** `TestRestartedOutboxContinuesASharedAccountInAStall` fails without the fix.

**Health.** On versions 1 and 2 a gateway sends nothing in a stall, and is now unhealthy after 8 slots of it.
