# 1461: a gateway that the policy mark had stopped was healthy

Found from a lead of an independent test of the outbox's fixes (model-labelled). The fix of 1322 caused it.

A running gateway without `--policy` sends nothing once a gateway with one has opened its file. Its health check did not ask for that.

**Fix.** `CheckSigning` fails with `ErrPolicyRequired`.

**Test.** `TestCheckSigningFailsOnceAnotherProcessHasAPolicy`. It was not shown on running gateways.
