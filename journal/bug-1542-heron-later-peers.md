# 1542: heron did not ask peers that connected during a slow state download

Found by an independent test of the nodes (model-labelled).

**How it showed.** A new node with four fast peers read only from its slow boot node, and was at 35% after 40 s.

**Cause.** A round of chunk requests and each hedged request fixed their peers at their start.

**Fix.** A hedged request lists its peers for each further request. A round of chunk requests ends when a new one would have more peers.

**Test.** `TestAnchorBlockIsRequestedFromPeersThatConnectLater` and `TestChunksAreRequestedFromPeersThatConnectLater` failed before.

**Cost.** A new round discards the partial chunks. So the interval of that check doubles with each restart.
