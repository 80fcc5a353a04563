# Bug 119: `governance submit` reported a refusal of an applied operation

Found by an independent test of the operator's tools (model-labelled).

**How it showed.** `governance submit` reports a refusal for an operation that took effect.

**Cause.** Any error of the first submission ended the command before it searched the chain.

**Fix.** It searches after an attempt with an unknown outcome, and after a refusal for a nonce that was just taken or for an expiry. A run that starts after the nonce is final still cannot tell which operation used it, and says so.

**Test.** `TestLostResponseIsNoRefusal` failed before. The script and its control exit 0 on all three clients.

**Cost.** If no node answers the submission, the command waits until `--timeout`.
