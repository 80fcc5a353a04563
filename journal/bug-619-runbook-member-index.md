# Bug 619: the runbooks' offline commands failed after a key rotation

**Found by** code reading in an independent test of the operator's tools (model-labelled).

**How it showed.** After a rotation on a live network, the runbooks' `credential renew` and `credential issue node` exited 1 and asked for `--member`.

**Cause.** Offline, the key is looked up in the genesis.

**Fix.** The runbooks give `--member INDEX`. The programs are unchanged.

**Test.** No Go test, because only the manual was wrong. Both commands succeeded with the flag on the same network.

**Cost.** None.
