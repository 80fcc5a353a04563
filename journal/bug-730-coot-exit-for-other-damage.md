# Bug 730: a peer's request still ended coot for most kinds of damage

Found by a review of the fix of [678](bug-678-exit-loop-on-peer-request.md) (model-labelled).

**How it showed.** In a test on a real store, a peer's request for a damaged record or index row, or for an unreadable snapshot, was a fatal error. The peer would repeat it after each restart.

**Cause.** The fix of 678 covered only the files of finalized blocks.

**Fix.** A peer's request reads through `PeerReader`, whose failures end the request with `unavailable` (NODE-STORE-3).

**Tests.** All cases of `TestPeerRequestThatFindsDamageCausesNoExit` fail with that reader taken out. `program/damage_found_by_peer` passes.

**Cost.** Every served block is read twice, and the node runs on with damage that it does not repair.

**What failed.** The first fix made the node hang, as that conformance case showed. With both meta pages destroyed, bbolt panics while it holds its locks; the request recovered, and every later transaction blocked. A transaction that cannot begin is now fatal for any caller. `TestPeerRequestThatFindsNoValidMetaPageIsFatal` failed before that.

The first fix also covered unfinalized blocks. An independent test of the core (model-labelled) showed that the node then finalized a block that a restart would have replaced, and could no longer start. Such damage is fatal again. `TestDamagedUnfinalizedBlockThatAPeerRequestsIsReplacedAfterOneExit` failed before that, and replaces the case that expected no exit.

Deleting the block from the tree before the exit was tried and dropped. Its record stays in the block file, where the next start read it to rebuild the transfer index; with that index flushed, a transfer's lookup read it.

That second fix left two exit loops for a block that the table had committed:

- A restart does not read a block that is indexed and has a later snapshot, so each request ended the node again. The exit now needs a restart that would read the block. `TestDamagedUnfinalizedBlockThatNoRestartReadsCausesNoExit` failed before that.
- A restart replaced a block after the latest snapshot, but a transfer's lookup still read the old copy's damaged header. A discarded block now gets the existing mark of a freed one, and lookups pass it. `TestDamagedCommittedBlockAfterTheLatestSnapshotIsReplacedAfterOneExit` failed before that.

**What remains.** The start is refused if it must index a damaged committed block (`TestDamagedCommittedBlockThatIsNotIndexedCausesAnExitAndARefusedStart`). By the code, a crash between the commits of the discard and of its mark leaves the lookup fatal. NODE-STORE-3 allows both, and the error names the cure.
