# 1142: a restart of the only gateway reordered an account's payments

Found by an independent test of the outbox (model-labelled).

After a restart during a large file, up to 237 of 517 payments settled after later ones.

**Cause.** The predecessor's pending transfers made the first new ones `unchecked`, and later ones with a newer height passed them. The limit had ended by the clock.

**Fix.** The limit lasts while such a stamp is queued. See [the shared queue](outbox-shared-queue.md).

**Test.** `TestRestartKeepsTheOrderOfAnAccount`.
