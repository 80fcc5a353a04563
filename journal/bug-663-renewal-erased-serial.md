# Bug 663: a revocation left another credential of the key valid (also 717 and 836)

**Found by** an independent test of the operator's tools (model-labelled). Version 0.2.0 gave each credential a random serial, and later versions derive it from the key. After a renewal and a revocation by file, the earlier credential still admitted the key.

**Options.**

| Option | Outcome |
|---|---|
| Keep the random serial at a renewal | Tried. It caused bug 671 |
| Record replaced lines in `FILE.superseded`, and revoke each serial in an operation of its own | Tried and released. A copy without that file missed a serial (663), a bare serial missed the renewal (717), and lines by retired member keys could not be told from the next key's (834, 836). About 250 lines |
| A new operation that names the subject | Rejected: it needs version 3, and a second list in the state |
| Nodes also test the serial that is derived from the subject (CRED-5) | Chosen. No format changes, it works in every version, and revocations that exist already gain the wider effect |

**Fix.** `credential revoke FILE` revokes the key serial in one operation, and the handling of superseded serials is gone.

A bare random serial cannot be traced to its key by anyone. So on a network that is old enough to have such credentials, the command refuses one unless `--token` says that it is a token's.

**Tests.** `TestRevocationCoversEveryCredentialOfTheKey`, `TestRandomSerialOfAnOlderNetworkNeedsItsFile` and a `credential` vector.

**Cost.** Two SHA-256 hashes for each check of a credential. Two keys of one member share a key serial with a probability of 2^-37.
