# Bug 713: a timeout of `governance submit` could hide a node's refusal

**Found by** one failure of `TestFailedRequestDoesNotHideARefusal` on a busy machine.

**How it showed.** The error lacked `insufficient_funds`.

**Cause.** A resubmission that the timeout interrupted replaced the last failure. In the test both are due at the same instant.

**Fix.** An interrupted submission keeps the earlier failure.

**Test.** That test, unchanged.

**Cost.** None.
