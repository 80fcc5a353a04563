# Bug 730: a peer's request still ended coot for most kinds of damage

Found by a review of the fix of [678](bug-678-exit-loop-on-peer-request.md) (model-labelled).

**How it showed.** In a test on a real store, a peer's request for a damaged record, index row or unfinalized block, or for an unreadable snapshot, was a fatal error. The peer would repeat it after each restart.

**Cause.** The fix of 678 covered only the files of finalized blocks.

**Fix.** A peer's request reads through `PeerReader`, whose failures end the request with `unavailable` (NODE-STORE-3).

**Tests.** All eight cases of `TestPeerRequestThatFindsDamageCausesNoExit` fail with that reader taken out. `program/damage_found_by_peer` passes.

**Cost.** Every served block is read twice, and the node runs on with damage that it does not repair.

**What failed.** The first fix made the node hang, as that conformance case showed. With both meta pages destroyed, bbolt panics while it holds its locks; the request recovered, and every later transaction blocked. A transaction that cannot begin is now fatal for any caller. `TestPeerRequestThatFindsNoValidMetaPageIsFatal` failed before that.
