# 1430: a node that withheld one kind of answer was never left

Found by an independent test of the gateways (model-labelled). It answered everything but `/accounts/`, and every incoming instant payment was `RJCT AB05`.

**Cause.** The watchdog probed only the status, and the payment's deadline came before the client's timeout, so no failure was counted.

**Fix.** A request that is silent for 2 s is repeated on a new connection, as before. If that has no byte for the probe timeout either, and another node answers, a call leaves its first node. It waits for the later ones, because every node may be that slow.

**Test.** `TestPoolLeavesANodeThatWithholdsOneKindOfAnswer` failed before. The script passes, with all seven payments settled.

**Cost.** A correct node that needs over 3.1 s for its first byte is left too, and its other requests are repeated elsewhere. The backoff stretches that time.
