# Bug 560: a hung key device blocks all accounts for 5 s for each of its keys

**Found by** an independent test of the gateway's fixes (model-labelled). With 16 accounts in one PKCS#11 token whose `C_Sign` blocked, an account with a key file waited 74 s. Nothing is lost.

**Cause.** A stall is recorded for each public key, and `signBatch` signs a small batch serially, in the only round in flight.

**Open.** No fix was tried. Concurrent signing is not enough: each key's timer would also run while it is queued behind other keys, so a slow device that works would count as stalled, and keys in different rounds would still cost 5 s each. The outbox cannot tell which keys share a device. A fix has to take device signatures out of the submission round.

**Tests.** `TestHungDeviceDelaysOtherAccountsOnlyOnce`, an expected failure.
