# 1590: on a slow downlink, a new heron downloads the state two or three times

Found by an independent test of checkpoint sync (model-labelled). It was a regression of the fix of [1542](bug-1542-heron-later-peers.md).

**Steps.**

1. Start a devnet of 6 nodes in 6 members, with 100,000 accounts (a state of 7 MB), 6 s slots and epochs of 8 slots.
2. Pay every 1,000th account twice an epoch, so that no chunk equals that of the genesis.
3. In slot 10, start three new heron nodes with the default boot nodes. Limit each one's downlink to 4 Mbit/s (`tc` with `htb`, a queue of 100 KB, MTU 1,500).
4. Measure the time and the link's bytes until `finalized_slot` is above 0.

| Nodes | Seconds | Bytes, relative to the state |
|---|---|---|
| Before the fix, three runs | 15, 37, 41; 45, 44, 38; 25, 25, 33 | 1.0, 2.5, 2.9; 3.2, 3.1, 2.7; 1.8, 1.8, 2.4 |
| 0.4.0, beside the first two | 14 to 16 | 1.0 to 1.1 |
| Before, with all six members as boot nodes | 15 to 17 | 1.0 to 1.2 |
| Before, at 70 Mbit/s (2 s slots) | 1 to 1.5 | 1.0 to 1.5 |

The slow nodes exclude two to six of the six correct servers with `REQ-LIMIT-3: request kind=7: i/o timeout`. With 2 s slots, two of six joins had no checkpoint after 60 and 80 s; those of 0.4.0 took 18 to 26 s.

**Promise.** SYNC-FETCH-3, step 6 (repeated requests should not share the node's own slow link for long), and B11. No answer is wrong. The known issue of 1541 gives 25 s against 19, for the anchor block.

**Cause.** A new node starts its download with its boot nodes, and its other peers connect shortly afterwards. The fix of 1542 then cancels the whole round of chunk requests, however well it progresses, and starts another. The servers have already queued the cancelled responses, which still occupy the link. The new requests wait behind them and time out. Their servers are excluded, which cancels more queued responses. This is inferred from the code, the exclusions and the run with all members as boot nodes; it was not traced.

**0.4.0** does not have it.

**Fix.** A round is never cancelled for a new peer. That peer gets workers in the running round, which take the requests that nobody has started. Its arrival also starts one hedged request for a single chunk, whose size doubles only while it outpaces the open requests. So a slow boot node still cannot hold the download.

**Test.** `TestLaterPeersCancelNoChunksOnASlowDownlink` failed before: its link carried 304 steps, against 197 without later peers, and now 206. One run of the steps above took 15.7, 15.3 and 15.8 s, each with 1.1 times the state's bytes. Two of the three nodes still excluded one server.

**Cost.** About one duplicate chunk for each second in which peers join.
