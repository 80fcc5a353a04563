# Bug 985: a member that cannot be dialled gets no transfers to propose (open)

**Found by** reading `segments.csv` of `finality/no-inbound-member.yaml` after the fix of [bug 412](bug-412-member-behind-a-nat.md).

**How it showed.** Most slots of the member none of whose nodes can be dialled had one segment, and then a view change. With a quarter of the stake like that and 2 s slots, the p99 was 4.7 and 5.6 s in two runs.

**Cause.** A node forwards transfers only over connections that it dials (FORWARD-2). The backups continue the block, so nothing is lost.

**Not tried.** Forwarding over the links that such a node dials (GRID-LINK-1.3), which reach only two nodes of each member and so need a further hop. Two such members also still miss each other's certificates. `make test-known-bugs BUG=985` is the expected failure.
