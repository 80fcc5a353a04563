# 1307: coot dialled the peers of a PRUNE

**Found by** an independent test of the guards (model-labelled).

**How it showed.** The node dialled and kept every address that a member listed.

**Cause.** `WithPeerExchange(false)` only keeps gossipsub from sending peers.

**Fix.** The inspector removes a PRUNE's peers (GOSSIP-2).

**Test.** `TestControlMessagesAreBounded` and `hostile/gossip_peer_exchange`, which failed before. The script is a copy that stays on the chosen node, with the same limit; it saw no dial and 3 MiB after 2,037 PRUNEs.

**Cost.** None.
