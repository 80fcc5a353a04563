# Bug 665: revoking a superseded token revokes the prepared successor

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** After a renewal between the preparation and the rotation, and the revocation of the previous token, the successor got 401.

**Cause.** The renewal gives the token a new serial, and the successor keeps the previous one.

**Fix.** Open; none was tried. The manual says to repeat the preparation after a renewal.

**Test.** `TestSuccessorDoesNotShareASupersededSerial`, an expected failure.

**Cost.** None.
