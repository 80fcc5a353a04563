# Bug 709: revoking a 0.2.0 copy of a credential left its renewal valid

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** `credential revoke` with the member directory's copy exited 0. The node stayed admitted, and `renew` signed for its key again.

**Cause.** The command revoked only the serials in that file, and `renew` did not look in `FILE.superseded`.

**Fix.** A key's derived serial is always revoked too. A revoked superseded serial refuses a renewal.

**Test.** `TestRevocationOfAnOldCopyCoversItsRenewal` failed on both counts. The script passes.

**Cost.** A 0.2.0 credential takes two revocations, so `--output` must be used with each serial.
