# Bug 318: a key device that was absent once is never used again

**Found by** an independent test of the bank's programs (model-labelled). After a 2 s absence of the token, the gateway logged "0 tokens match" until it was restarted.

**Cause.** SoftHSM looks for tokens only in `C_Initialize`, and the library was never finalized.

**Fix.** When a token cannot be reached, the library is finalized and initialized again, at most once a second. That ends the sessions of all its keys, and handles are then reused. So one object for each library excludes all calls during the reset, and counts the resets; a key drops a handle from before one. A library that other code of the process has initialized is never finalized.

**Test.** `TestKeysSignAfterTheirTokenWasAbsent` (SoftHSM, tag `interop`), which failed before.

**Cost.** While one token is absent and needed, the library's other tokens log in again after each reset.
