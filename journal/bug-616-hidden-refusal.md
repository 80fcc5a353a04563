# Bug 616: `governance submit` hid a refusal after one failed request

**Found by** code reading in an independent test of the signer's and the credentials' fixes (model-labelled).

**How it showed.** One mock node answered 500 and the next `insufficient_funds`. The command waited until its timeout, and said only that the operation "was submitted".

**Cause.** One ambiguous failure discarded every error of that attempt, and the errors of resubmissions were ignored.

**Fix.** The answers are recorded over all attempts. If no node has acknowledged the operation, a refusal as invalid ends the wait, and the message says whether it can still take effect. The 503 of a node that is not ready is not ambiguous. A timeout includes the last failure.

**Test.** `TestFailedRequestDoesNotHideARefusal`, which failed before the fix.

**Cost.** If the first node did accept the operation and a lagging one refuses it, the command exits 1, says that it can take effect, and must be repeated.
