# Bug 760: a hung device call and an outage blocked every key of a library

**Found by** an independent test of the bank's side (model-labelled). One `C_Sign` never returned, and the device failed for 5 s. Afterwards no key of that PKCS#11 library signed.

**Cause.** The library's reset waited for a write lock behind the hung call, and a waiting writer blocks every new reader.

**Fix.** The reset waits 1 s, and is then not tried for 10 s. `C_Finalize` during another call is undefined, so it cannot be forced.

**Test.** `TestResetBehindAHungCallDoesNotBlockOtherKeys` failed before.

**Cost.** While a call hangs and a token is absent, the other keys pause for 1 s in 11.

**Rejected.** `TryLock` would never succeed while other tokens sign without a pause.
