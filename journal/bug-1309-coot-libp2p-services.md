# 1309: coot kept strangers' identify answers

**Found by** an independent test of the guards (model-labelled).

**How it showed.** Peers without a credential took coot from 34 to 559 MiB in `hostile/identify_addresses`.

**Cause.** `libp2p.New` starts identify's client and push on every connection, and keeps the addresses that they receive.

**Fix.** coot builds the swarm and a blank host itself (NET-TRANSPORT-3). It answers identify with its protocols, tells gossipsub of a peer after the authentication, and forgets a key and its address when they are no longer used. Streams still propose their protocol without a round trip. The other defaults that one peer could use:

- The IPv6 black hole detector is off.
- A TLS handshake may read 16 KiB, on both ports.
- A session frame is allocated as it arrives.
- Dismissed peers share the limit of the unauthenticated connections.
- A layer below yamux reads the frame headers, and charges each stream and its unread bytes to the member. Past 32 MiB, or 48 MiB for all unauthenticated connections, the largest connections are closed. A limit on reserved windows was rejected: it would allow a member's nodes only 25 streams. With 48 MiB for a member, a flood of unread request streams added 221 MiB of resident memory; with 32 MiB it added 154. Strangers' streams on 1,000 connections added 87 MiB. Each was run once.

**Test.** `TestIdentifyIsAnsweredButNeverRequested`, `TestUnreadStreamsAreLimitedForEachMember` and the conformance case, which failed before. `TestOnlyTheHandshakeHasALimit` tests a new function, and so did not. The detector, the session frame and the dismissed peers have no test. The script with `--node 1`, beside heron and teal of 0.4.0, added 6 MiB after 900 connections.

**Cost.** A member whose nodes leave over 32 MiB unread loses connections. The join and restart times are in [1107](bug-1107-coot-certified-head.md); the CPU time for each frame was not measured.
