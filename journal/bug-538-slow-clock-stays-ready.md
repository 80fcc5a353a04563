# Bug 538: a node with a slow clock stayed ready far behind in a stall

Found by an independent test of the readiness fixes (model-labelled).

**How it showed.** With its clock 3 slots behind, it answered head queries up to 22 slots behind the other nodes' head.

A head in the future now counts as ahead if its peer is current (NET-STATUS-5). The lag is then 7 to 10 slots, which is three blocks and two slots with half of the proposers down. The finder's script allows 8, so it still fails in some runs; the promised 8 slots are behind a finalized block.

## heron

heron counted a peer as ahead only if its status called for a fetch, which a head in the future does not. It now also counts a current peer with such a head. `TestOnlyCurrentPeersWithFutureHeadsAreAhead` failed without that. This is a partial fix: heron now returns to syncing, but `slow_clock_stays_ready.py --stall` still fails, with a lag of 10 slots against its limit of 8. Its control passes. The likely reason is that three blocks take six slots or more with half of the signers stopped, and the node then waits two more. A trial build that also fetched toward heads up to 5 slots in the future had a lag of 8 in one run, which shows too little, and it was not kept. The cost: in a stall, a node with a slow clock is unavailable at times.

## coot

coot treated a head in the future as unusable, so its peer was never ahead. A current peer with such a head is now ahead at the usual distance; a peer with a distant clock still is not. `TestFutureHeadIsAheadOnlyFromACurrentPeer` failed before. `slow_clock_stays_ready.py --stall` and its control pass; the highest lag of a 200 answer was 7 slots. Cost: in a stall, a node with a slow clock alternates between ready and syncing.

## teal

teal did not count a peer with a future head as ahead. It now does if the peer is current. Test: `TestCurrentPeerWithAFutureHeadIsAhead`, seen failing with the fix taken out. The script still fails: teal was 9 slots behind in both runs, where the report has up to 22. The likely reason is that with half of the proposers down, three blocks take about six slots, to which the rule's wait of two is added.
