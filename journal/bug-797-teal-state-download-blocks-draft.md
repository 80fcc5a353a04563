# Bug 797: one slow state download from teal made a key rotation fail (open)

**Found by** an independent test of the latest fixes (model-labelled).

**How it showed.** `rotate-account-key` exited 1 with 429 while another caller read a state slowly.

**Cause.** A fix of bug 406 gives each member or source one state copy, and every draft downloads the head state.

No fix was tried.
