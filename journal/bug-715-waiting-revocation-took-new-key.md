# Bug 715: a waiting revocation also revoked the replacement key

**Found by** an independent test of the fix for [bug 710](bug-710-stall-left-superseded-serial.md) (model-labelled).

**How it showed.** While `credential revoke FILE` waited for finality, the operator issued the new key's credential into that file. The command revoked it too, and exited 0.

**Cause.** Each pass over the serials read the file again.

**Fix.** The serials are selected once.

**Test.** The cases `deleted` and `replaced` of `TestRevocationInAStallSubmitsEverySerial` failed before. The script passes.

**Cost.** None.
