# 1307: heron dialled the peers of a prune

Found by an independent test of the guards (model-labelled).

**How it showed.** It dialled and kept every address that a member listed.

**Cause.** `WithPeerExchange(false)` only stops sending.

**Fix.** `filterControl` removes the peers, caps the backoff and drops ids of a wrong length. The host refuses gossipsub's dials.

**Test.** `hostile/gossip_peer_exchange` failed before. `TestControlLosesPeersLongBackoffsAndExcessIDs` tests the new function.

**Cost.** None for a correct peer.
