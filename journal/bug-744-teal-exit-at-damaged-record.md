# Bug 744: teal exited when a peer's request found a damaged record

Found by an independent test of the core (model-labelled).

**How it showed.** After one flipped bit in a finality record, the only node with all history exited when another joined.

**Cause.** The fix of bug 678 exempted only the bytes of a finalized block.

**Fix.** Damage that a peer's request finds gives `unavailable` and one error an epoch (NODE-STORE-3). The node still exits where a restart repairs the store: for a damaged unfinalized block, and for a checkpoint state if another is intact. SQLite discards the open transaction when a read meets a corrupt page, so a peer's read commits it first.

**Test.** The three tests in `node/peer_damage_test.go` failed without the fix. The finder's script counts no exit.

**Cost.** A peer's request can cause an earlier commit. The node runs on with damage that it does not repair.
