# Bug 685: with 40 members, the dashboard called healthy nodes isolated

**Found by** an independent test of the bank's and the operator's tools (model-labelled). The dashboard of a newly joined node was red, although that node finalized every slot.

**Cause.** The fix of bug 339 took a node that reaches at most a third of the stake as isolated. The reached stake counts direct peers, and 10 peers are a quarter of 40 members. In version 2 a node dials more only in a stall (NET-PEERS-7).

**Fix.** The node must also lack a certificate from the last 10 slots. That covers the longest normal gap between blocks, and leaves a node, which sees a stall after 4 slots, the time to dial. `doctor`, the alerts and `internal/health` do not use the reached stake.

**Test.** `TestNodeWithRecentCertificateIsNotIsolated` failed before.

**Cost.** A node that is cut off is called isolated about four slots later.

**On a devnet of 40 members.** With a node that reached 25% of the stake, the banner was green. With 16 signers paused it reported the stall, and never isolation. With 32 nodes paused it said "Nodes are isolated" after about 12 slots.
