# Bug 836: a revocation by file is refused after a rotation (open)

Fixed for a retired genesis key, and open for any other retired key.

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** After a rotation of the member key, `credential revoke FILE` refused every file with a line from 0.2.0. A serial that it listed was refused too, with the advice to give the file.

**Cause.** A retired key's line was taken for a next key's.

**Fix.** Lines by the member's genesis key are ignored once both the head and the finalized state have another key. The error names the flags with which every listed serial is accepted.

**Still open.** The state has no history of member keys. After a second rotation, or one of a member that was admitted later, the command still lists the serials. The order of the lines was rejected as evidence: it is not signed, and `FILE.superseded` does not keep it.

**Test.** `TestRevocationIgnoresCredentialOfRetiredGenesisKey`. `TestRevocationIgnoresCredentialOfUnknownRetiredKey` is expected to fail.

**Cost.** A rotation back to the genesis key would make the ignored lines valid again.
