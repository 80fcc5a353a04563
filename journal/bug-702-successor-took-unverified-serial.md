# Bug 702: a successor token took the serial of an unverified line

**Found by** an independent test of the operator's tools (model-labelled), as a lead.

**How it showed.** In a unit test, a token file with a forged first line and a valid second one got a successor with the forged serial, which a revocation of the token misses.

**Cause.** `Renew` accepted any verified line, and `renewToken` used the first.

**Fix.** A token file with several lines is refused.

**Test.** `TestSuccessorTakesNoSerialFromAnUnverifiedLine`, which failed before the fix.

**Cost.** None.
