# 1309: identify answers exhausted heron's memory

Found by an independent test of the guards (model-labelled).

**How it showed.** A peer without a credential left 2 MiB behind with each connection.

**Cause.** libp2p's `BasicHost` runs identify on every connection and keeps the addresses. Nothing bounded yamux's unread bytes or a TLS handshake either.

**Fix.** `minimalHost` runs no service, answers identify with a constant and starts gossip at the `Hello`. The peerstore forgets a key at its disconnection. `transportBudget` bounds streams and unread bytes for each member and for all strangers, `socket.TLSConn` bounds TLS messages on both ports, and dismissed peers count as pending connections.

**Test.** `hostile/identify_addresses` failed before (34 to 402 MiB). `TestUnreadStreamsCloseOnlyTheLargestConnectionOfTheirAccount` and `TestOversizedHandshakeIsNotBuffered` test new types, so they did not run on the old code.

**Cost.** A mutex for each yamux frame and read. See [heron-bounded-peers.md](heron-bounded-peers.md).
