# 1341: one gateway with a wrong clock rejected all of its bank's instant payments

**Found by** an independent regression test (model-labelled). The gateway that a bank listed first was 2 s slow. Every payment to that bank was a final `RJCT DT01`, with a health of 200, although its sibling had the right time.

**Cause.** A gateway gave its own clock's verdict as the bank's refusal, and nothing compared that clock with another. The payer's side had the same mistake for `DT01`, `TM01` and `AB05`. It also voided every payment as `AB05` when its own credential was revoked or its registry was old.

**Fix.** Before any refusal for time, and in the health check, the gateway compares its clock with its node's `peer_clock_ms`, the median of the members' clocks. If they differ by over 750 ms, and most of a sample of nodes agree, it answers 503 and logs why. One node of three therefore cannot take a gateway out of service. The limit leaves 250 ms of the permitted lead of 1 s for the round trip. If no node answers, the clock is trusted, and the health check fails for that reason.

A payer also checks its own credential before it sends and before it voids for a timeout, and the health check does too.

**Tests.** `TestGatewayWithAWrongClockLeavesTheVerdictToItsSibling` and `TestGatewayWithAnInvalidCredentialLeavesTheVerdictToItsSibling` failed without the checks. `TestOneNodeCannotFailTheHealthCheck` covers a false report.

**Cost.** A payment that is accepted needs one more lookup in the registry's cache, and no query. A refusal for time and a health check wait for one status query, at most four a second. A gateway with a wrong clock or an invalid credential is now unhealthy also for the callers that send only files. A beneficiary's gateway of 0.4.0 still refuses by its own clock.
