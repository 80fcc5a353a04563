# 1307: nodes dialled and kept every address in a PRUNE

**Found by** an independent test of guards (model-labelled).

**Cause.** `WithPeerExchange(false)` only stops sending. The library accepts the records at a score of 0.

**Fix.** GOSSIP-2 says both directions, and a node drops the records before the router sees them.

**Tests.** The case `hostile/gossip_peer_exchange` failed without the fix. The script passes, and so does a copy whose messages stay on one node.

**Cost.** None.

Each client's fix, tests and figures: [heron](bug-1307-heron-peer-exchange.md), [coot](bug-1307-coot-peer-exchange.md), [teal](bug-1307-teal-peer-exchange.md).
