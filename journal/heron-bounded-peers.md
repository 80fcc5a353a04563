# heron: what one peer can cost in memory and in time

The shared design of the fixes for 1303, 1304 and 1307 to 1309. All numbers are from a shared machine with five cores for the test.

## Memory

**yamux.** Its own accounting reserves a whole window for each stream, so 80 MiB would allow a member few streams. heron instead reads the frame headers on their way to yamux, and charges what has arrived and is unread.

The test opens 60 streams on each connection, writes 1.2 MB to each, and reconnects. The table gives the added resident memory in MiB, from one run each.

| Flood | Charge only | Also drop the buffer | Also 40 MiB for strangers |
|---|---|---|---|
| A member, 30 connections, requests | 157 | 123 | |
| A member, 30 connections, gossip | **382** | 155 | |
| Strangers, 100 connections, requests | **461** | **271** | 178 |
| Strangers, 1,000 connections, requests | | | 206 |
| Strangers, 100 connections, gossip | | | 182 |
| Strangers, 1,000 connections, stalled negotiations | 141 | 141 | 97 |

The wrong guess was that a reset or a closed connection frees a stream. A handler that waits for a `Hello` or for its member's share still refers to it, with all its unread bytes. So `meteredStream` drops yamux's stream when the charge ends. The remaining excess over the limit is probably garbage; it was not profiled. The limits are for each account, so floods of several members add up.

**gossipsub.** The inspector runs after the decoding, so a wrapper of the stream counts fields first. gossipsub gives no signal when it has handled an RPC, except that call of the inspector. So each peer has one RPC in its queue at a time, and the inspector releases it.

| Script | Added MiB before, as reported | After |
|---|---|---|
| 1309 | 1,200 to 1,500 | 2 |
| 1303, a member with 16 connections | 676 | 50 |
| 1307 | 246 | 6, and no dial |
| 1308 | 183 | 27 |

The last three ran as copies that keep all connections on the selected node.

## Time

A hedged request never cancels a slow one before another has succeeded, since a correct peer on a slow link may be the only one with the data. The chunks' 16 parallel requests share one timer: on a slow link each alone is slow, and a timer for each would double the download.

One heron among five nodes of 0.4.0, with 1 s slots and 100,000 accounts, on loopback. Seconds from the kill until ready, old and new alternately:

| | 0.4.0 | Now |
|---|---|---|
| Restart | 0.24, 0.17, 0.19 | 0.21, 0.18, 0.18 |
| Join with an empty store | 0.28, 0.28, 0.32 | 0.25, 0.24, 0.30 |

On a network that finalizes in each slot the new rule costs nothing here. Without a recent block proof a node waits a slot and needs vouchers. In the script of 1304, finality resumed 5.4 s after the restart; its control was reported at 4 s.
