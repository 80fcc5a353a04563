# 1309: identify answers of a peer without a credential exhausted any node's memory

**Found by** an independent test of guards (model-labelled).

**How it showed.** One connection at a time added 1.2 to 1.5 GiB in 30 s.

**Cause.** libp2p's host runs identify on every connection, and keeps the decoded addresses for 15 minutes.

**Fix.** NET-TRANSPORT-3: a node runs none of the library's services. It still answers identify, because the gossipsub of 0.4.0 waits for that. Reading the libraries showed more that was unbounded before a credential: TLS certificates, yamux streams and their unread bytes, and the peer store.

**Tests.** The case `hostile/identify_addresses` failed without the fix. The script passes.

**Cost.** The limits are for each member, so several faulty members add up.

Each client's fix, tests and figures: [heron](bug-1309-heron-identify-memory.md), [coot](bug-1309-coot-libp2p-services.md), [teal](bug-1309-teal-libp2p-services.md).
