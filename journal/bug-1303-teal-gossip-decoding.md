# 1303: teal decoded a member's gossip before any limit

**Found by** an independent test of the guards (model-labelled): a member with 16 connections added 770 MiB.

**Cause.** Gossipsub decodes an RPC, to up to 100 times its size, and queues it before the inspector runs.

**Fix.** teal reads each RPC first (`p2p/gossip_stream.go`), only from an authenticated peer, and drops one with over 8,192 fields. A member has 8 MiB being read, 32,768 fields a second, and one RPC between its decoding and the inspector. Past that its streams wait. Ids of another length than 20 bytes are removed, and IHAVE is ignored from a peer with over 16 unsent RPCs, since each would queue an IWANT.

**Test.** `TestRPCWithTooManyFieldsIsDroppedAndTheStreamContinues` failed without the fix. `FuzzCountFields` covers the parser. With the flood kept on one node ([1308](bug-1308-teal-ignored-messages.md)), the script adds 35 MiB instead of 1,485. Without a credential it adds 25 MiB.

**Cost.** One more copy of each RPC, not timed. A peer that stops within an RPC holds up to 2 MiB of its member's 8 until its connection closes. No cost in join or restart time was measured ([1107](bug-1107-teal-certified-head.md)).
