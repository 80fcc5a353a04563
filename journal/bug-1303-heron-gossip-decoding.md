# 1303: a member's empty gossip messages exhausted heron's memory

Found by an independent test of the guards (model-labelled).

**How it showed.** Sixteen connections of one member added 676 MiB.

**Cause.** gossipsub decodes and queues an RPC, at up to a hundred times its size, before the inspector sees it.

**Fix.** `gossipStream` counts the fields of the raw bytes, and charges the member from the length prefix until the inspector has run (GOSSIP-6). The node announces and requests at most 512 ids at once, and answers 1,024, so that its own RPCs stay within the limit.

**Test.** `hostile/gossip_empty_member_messages` failed before (32 to 1,486 MiB). The unit tests in `gossipstream_test.go` test the new type.

**Cost.** One more copy of each RPC, and one RPC of a peer in gossipsub's queue at a time. See [heron-bounded-peers.md](heron-bounded-peers.md).
