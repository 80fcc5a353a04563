# Bug 580: in a stall a signer left working nodes for a cut-off one

Found by an independent test of the nodes' later fixes (model-labelled).

**How it showed.** With one client down and a preferred node cut off, finality did not resume for over 50 slots after the stake had returned.

**Cause.** The second fix of bug 310 took uncertified blocks for isolation. In a stall every working node has them, and one whose head stands still has none.

**Fix.** They now only start a search. The signer moves for a certificate that is over four slots later.

**Test.** `TestStallIsNoReasonToPreferAStaleNode` failed before. Both scripts pass, and so do those of bug 310.

**Cost.** None.
