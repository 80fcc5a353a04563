# 1481: teal waited for ever within a gossip RPC

**Found by** an independent test of the nodes (model-labelled), as a lead from the code. A Go test showed it; no script of real programs does.

**Cause.** Since [1303](bug-1303-teal-gossip-decoding.md) an RPC takes its declared size from its member's 8 MiB, and the read had no deadline. Four peers that stopped after a prefix of 2 MiB blocked the gossip of all their member's peers until a connection closed.

**Fix.** A peer that sends no byte of a begun RPC for 10 s is disconnected. A reset of the stream alone would be worse: gossipsub replaces a stream only four times, and the peer would then stay connected without gossip. There is no minimum rate, because the node's own link may be what is slow, and a member that trickles delays only its own peers.

**Test.** `TestPeersThatStopWithinAnRPCReleaseTheirMembersLimit` failed without the fix. It also shows that the timeout does not run between RPCs.

**Cost.** One deadline for each read of an RPC, not timed. A peer that is paused within an RPC for 10 s has to reconnect.
