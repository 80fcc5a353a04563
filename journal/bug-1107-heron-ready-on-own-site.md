# 1107: heron became ready on its own member's word

Found by an independent test of recorded histories (model-labelled).

**How it showed.** A member's restarted nodes met each other first, and answered with older finality than the network had.

**Cause.** `certified_head` accepted a certificate of the last four slots, which a restarted node has by itself.

**Fix.** It needs a finalized horizon of the clock slot or the one before. Otherwise the node settles for a slot and needs vouchers (SYNC-READY-2).

**Test.** The `readiness` vectors and `sync/restarted_site` failed before. Seventeen unit tests of `core` had relied on the old row with chains that have no block proofs; the peers of fifteen now vouch, mostly through `runUntilSettled`, and the two of clock steps run in slot 1.

**Cost.** A node without a recent block proof, as on every chain of protocol version 1, waits one more slot and needs vouchers with over a third of the stake. See [heron-bounded-peers.md](heron-bounded-peers.md).
