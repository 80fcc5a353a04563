# Bug 710: in a stall, only the first of a key's serials was revoked

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** `credential revoke FILE --submit` waited, while the credential in `FILE.superseded` still admitted the key.

**Cause.** Each operation waited for finality before the next was drafted.

**Fix.** Only the last waits for finality. The command then checks that the finalized state has them all.

**Test.** `TestRevocationInAStallSubmitsEverySerial` timed out before. The script passes.

**Cost.** One more read of the state.
