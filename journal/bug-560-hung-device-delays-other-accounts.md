# Bug 560: a hung key device blocked all accounts for 5 s for each of its keys

**Found by** an independent test of the gateway's fixes (model-labelled). With 16 accounts in one PKCS#11 token whose `C_Sign` blocked, an account with a key file waited 74 s. Nothing was lost.

**Cause.** Devices signed inside the submission round, and only one round is in flight.

**Fix.** A key that is not in memory signs in a job of its own account, at most 256 transfers at a time. The round submits only what is signed already. So the send check is now also tested after the signature, however long that took.

**Tests.** `TestHungDeviceDoesNotDelayOtherAccounts` and `TestDeviceJobsWaitOnlyWhileTheDeviceSigns`.

**Cost.** 8 bytes for each unfinalized transfer, and 80 more if a device signed it; a resubmission needs no second signature. A working device can wait 2 s behind 16 hung keys of another. A device that takes over 300 ms for each signature, one at a time, counts as stalled when 16 of its keys pay at once.

**Alternatives and mistakes.** Concurrent signing within the round still costs 5 s for each round. Jobs without a limit would make a slow device look stalled, since each key's timer runs while it is queued there. A fixed limit lets a hung device take every permit, and the outbox cannot tell which keys share a device. So the limit holds only while its holders get signatures.

The search for a key that is not loaded yet, as after a rotation, stayed in the round until bug 650.
