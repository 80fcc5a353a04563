# Bug 317: a refused PIN is tried again

**Found by** an independent design review and an independent test of the bank's programs (both model-labelled): 81 refused logins in 9 s, and one for each key after a change of the PIN. A real token locks after a few.

**Cause.** The refusal was stored in one key object, which a failed `Open` discarded. Each lookup of the missing key opened the file again.

**Fix.** The process remembers a refusal by library, token and PIN, under the mutex that serializes logins. `CKR_PIN_INVALID` and `CKR_PIN_LEN_RANGE` count too. After a refusal, `pin-source` is read again, so a corrected file needs no restart. Reading it before every login was rejected: a file that is changed before the token would have its new PIN refused for good.

**Tests.** `TestRefusedPINIsNotTriedAgainByAnyKey` and `TestCorrectedPINFileNeedsNoRestart` (SoftHSM, tag `interop`). Both failed before. No real device was tested.

**Cost.** If a refused PIN later becomes the right one, the program must restart. Each process still tries a wrong PIN once.
