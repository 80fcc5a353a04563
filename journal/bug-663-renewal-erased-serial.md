# Bug 663: a renewal erased a 0.2.0 serial

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** After a renewal and a revocation by file, the earlier credential still admitted the key.

**Cause.** The renewal replaced the random serial by the derived one.

**Fix.** A renewal moves such a credential to `FILE.superseded`, and `credential revoke FILE --submit` revokes each valid serial of the key. The first fix kept the random serial, which caused bug 671. Keeping the old line in the credential file was rejected: the signer's expiry metric and `doctor` would report its expiry.

**Test.** `TestRevocationCoversARandomSerialAfterARenewal`, whose first version failed before the first fix. The reproduction passes on a live network.

**Cost.** Such a key takes two of the member's 256 revocations. A copy of the credential file without its `.superseded` file revokes only the derived serial, and exits 0. A serial that was already overwritten is not recovered.
