# Bug 797: one slow state download from teal made a key rotation fail

**Found by** an independent test of the latest fixes (model-labelled).

**How it showed.** `rotate-account-key` exited 1 with 429 while another caller read a state slowly.

**Cause.** A fix of bug 406 gave each member or source one of two state copies, and every draft downloads the head state.

**Fix.** A member or source gets two of three copies. Its other budgets already admit several ordinary requests.

**Test.** `TestOneSourceCannotHoldEveryStateCopy` had ignored the result of a source's second download. It now expects that one to succeed, the third to fail and another source's to succeed, and failed without the fix.

**Cost.** The API can hold one more encoded state. With two slow downloads, that member's third request still gets 429.
