# 1309: teal ran libp2p's services for peers without a credential

**Found by** an independent test of the guards (model-labelled): answers to identify added 1.5 GiB in 30 s.

**Cause.** `libp2p.New` always builds the host that asks every connection for identify, accepts its pushes, and keeps the addresses.

**Fix.** teal assembles the swarm, the upgrader and a blank host (`p2p/transport.go`). It must still *answer* identify, and before the peer's `Hello`: gossipsub of 0.4.0 opens a stream only to a peer that lists it, and the default host waits for the answer before it opens any. The answer is a constant. teal tells gossipsub of a peer when that is authenticated.

The libraries' source showed more that a peer could grow:

| What | Limit now |
|---|---|
| The key of every connection stayed in the peerstore | Removed at disconnection |
| 100 failed IPv6 dials blocked further ones | The detector is off |
| TLS buffers a certificate message of 256 KiB, on both ports | 32 KiB |
| A yamux stream costs its peer 12 bytes, and each one that is not being read buffers 2 MiB | 32 MiB for each member, and for all others together (`p2p/buffers.go`) |
| Each session stream holds a frame | One before `Hello`, then two on a connection |
| Dismissed peers were not counted | They stay in the set of 1,024 connections |

yamux's own memory manager was no option: it reserves whole windows, of which a correct member with 48 nodes has hundreds. So teal reads the frames' headers.

**A wrong guess.** The first version refunded a stream at its reset. But yamux keeps the bytes while anything refers to the stream, and gossipsub's handlers of replaced streams wait for each other: 875 MiB in the last row below. A reset now drops the reference, and a peer has at most 8 such handlers.

| Flood, MiB added, one run each | Before | After |
|---|---|---|
| Identify answers, 30 s | 1,200 to 1,500 (the finder's) | 18 |
| 1,000 connections without a credential, 60 streams each | 761 | 134 |
| A member's 40 connections, 60 unread streams each | 1,496 | 186 |
| A member's 200 connections, 60 gossip streams each | 1,482 | 217 |

The runs end at 1,500 MiB. In the last three the node finalized within 1.1 s afterwards, with the flood still running, beside nodes of 0.4.0. Each limit is for one member, so several faulty members add up.

**Tests.** `TestNodeAnswersIdentifyButKeepsNothingOfThePeer`, `TestMemberThatFillsUnreadStreamsLosesAConnection` and `TestHandshakeWithALargeMessageIsClosed` failed without the fix. `TestGossipFlowsBothWaysWithADefaultHost` and `buffers_test.go` guard the new code. The limits on session streams and dismissed peers, and the direct port's handshake, have no unit test.

**Cost.** None measured in join or restart time ([1107](bug-1107-teal-certified-head.md) has the runs). The program shrinks from 51 to 36 MB, and links 40 fewer modules.
