# 1303: coot decoded any peer's gossip

**Found by** an independent test of the guards (model-labelled).

**How it showed.** Empty messages took coot from 35 to 1,658 MiB without a credential, and to 2,159 MiB with one, in the conformance cases.

**Cause.** gossipsub decodes and queues an RPC before the inspector sees it.

**Fix.** gossipsub gets a host whose streams wait for the authentication, and deliver an RPC only after its fields were counted (GOSSIP-6). A member has 16 MiB from an RPC's prefix until the inspector has seen it, and 30 s to complete one. Ids, IWANTs, GRAFTs and backoffs are bounded in the inspector.

**Test.** `TestRPCPastTheFieldLimitIsDropped`, `TestControlMessagesAreBounded` and both `hostile/gossip_empty_*` cases, which failed before, and `FuzzCountFields`. The script is a copy that stays on the chosen node, with the same limit; it added 51 MiB, and 46 MiB with `--member 3`.

**Cost.** One more copy of each RPC, which was not timed.
