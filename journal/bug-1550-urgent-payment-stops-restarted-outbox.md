# 1550: one queued instant payment or void stopped a restarted gateway for good

Found by an independent test of the outbox's fixes (model-labelled). The fix of 1142 caused it.

A gateway restarted with 2,048 or more submitted transfers that no node had, and an unsent instant payment or `DELETE` of that account. It then sent nothing from any account, with a health of 200.

**Cause.** The urgent payment came first, and needed a stamp. The limit gave none until the stamped payments behind it were final.

**Fix.** An urgent payment without a stamp follows those with one, as it does without a restart. The limit also leaves out a queue whose stamps can be freed only after it gets another, so that no order of stamps can deadlock. That alone would end the hang, but would let other accounts pass the predecessor's transfers, which is 1142.

**Test.** `TestRestartedOutboxDrainsItsQueue`. It does not reach the second rule, which takes an `unchecked` payment at the front of a lost queue.

**Cost.** After a restart, such an instant payment waits for the account's submitted transfers, and may expire.
