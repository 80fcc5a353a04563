# Bug 665: revoking a superseded token revokes the prepared successor

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** After a renewal between the preparation and the rotation, and the revocation of the previous token, the successor got 401.

**Cause.** The renewal gave the token a new serial, and the successor kept the previous one. For the same reason, revoking the renewed serial left the successor valid.

**Fix.** The current key cannot sign a new successor, so `credential renew` changes nothing while a token shares its serial with one. The error names the cure: complete the rotation, or delete the successor, renew and prepare again. Keeping the serial was rejected, because revoking the previous token would then revoke the renewed one.

**Test.** `TestSuccessorDoesNotShareASupersededSerial`, which fails without the fix. The reproduction's set-up is now refused; a copy that follows the error's advice passes. `TestRenewalDuringARotationKeepsTheOrderOfLines` now renews only the file that it examines.

**Cost.** A renewal during a prepared rotation takes two more steps. A successor that was moved away is not detected.
