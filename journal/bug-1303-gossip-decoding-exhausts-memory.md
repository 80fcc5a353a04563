# 1303: empty gossip messages exhausted a node's memory

**Found by** an independent test of guards (model-labelled).

**How it showed.** coot gained 5 GiB in 12 s from peers without a credential, and heron and teal 700 MiB from a member.

**Cause.** gossipsub decodes and queues an RPC, at 100 times its size, before any inspector runs.

**Fix.** NET-SESSION-3 and GOSSIP-6: a stranger's stream is not read, and a member's RPCs are counted and bounded before decoding.

**Tests.** The cases `hostile/gossip_empty_messages` and `hostile/gossip_empty_member_messages`, of which each client failed at least one. The script passes, and so does a copy whose flood stays on one node.

**Cost.** Each RPC is scanned once more. Gossip's throughput was not measured.

Each client's fix, tests and figures: [heron](bug-1303-heron-gossip-decoding.md), [coot](bug-1303-coot-gossip-decoding.md), [teal](bug-1303-teal-gossip-decoding.md).
