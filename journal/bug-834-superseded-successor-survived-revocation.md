# Bug 834: a superseded successor survived a revocation

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** Version 0.2.0 prepared a rotation of the member key, and 0.3.0 prepared it again. `credential revoke` said `already revoked` of a node key, which joined again after the rotation.

**Cause.** The second preparation moved the next key's line, with its random serial, to `FILE.superseded`, where lines by any but the current key were skipped. The error that lists serials was returned before that file was read.

**Fix.** Such a line counts as unverified, as it does in the credential file. The error lists the serials of both files and the derived one. Unverified serials are not revoked automatically, because a compromised host could choose them.

**Test.** `TestRevocationListsSupersededSuccessor` failed before the fix, in each of its three cases.

**Cost.** The operator revokes such a key's serials individually. That now also applies to an unexpired superseded line by a retired key that is not in the genesis (bug 836).
