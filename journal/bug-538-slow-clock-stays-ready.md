# Bug 538: a node with a slow clock stayed ready far behind in a stall

Found by an independent test of the readiness fixes (model-labelled). With its clock 3 slots behind, a node answered head queries up to 22 slots behind the others.

**Cause.** Every announced head was in its future, so it fetched nothing, and such a peer never counted as ahead.

**The first fix** counted a current peer with a future head as ahead at the usual three blocks. That left 7 to 13 slots, since three blocks take six slots or more with half of the proposers down.

**Fix.** A node fetches toward such a head as far as its clock allows (SYNC-FETCH-2), and the peer is ahead at three slots, whatever the height (SYNC-READY-1).

**Test.** `TestNodeWithASlowClockIsNotReadyWithAnOldHead`. Its predecessor bounded the distance between the two heads by 8 slots. A correct node exceeds that whenever eight consecutive slots are empty, which with half of the proposers down happens in about one run of six. The new test bounds how long the node may lack a block: 6 slots.
