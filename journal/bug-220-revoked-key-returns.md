# Bug 220: a revoked node returned at a prepared rotation

Found by an independent test of the operator's tools (model-labelled).

**How it showed.** A revoked node and signer come back at a prepared key rotation.

**Cause.** The credential by the next key had a serial of its own, and `credential revoke` ignored lines that the current key had not signed. A token's successor had the same gap.

**Fix.** A node's or signer's serial is derived from its key, and a token's successor keeps the serial, so one revocation covers all. A file with several unrevoked serials is refused, with their numbers.

**Test.** `TestRevocationCoversPreparedRotation` and `TestRevocationRefusesFileWithSecondSerial` failed before. A copy of the script that also signs with the next key (bug 214) passes, as does its control.

**Cost.** A key's earlier credential can no longer be revoked alone. Overlooking that caused bug 527.
