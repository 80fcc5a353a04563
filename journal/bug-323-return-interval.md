# Bug 323: a long-running gateway stops returning to its own node

**Found by** an independent design review (model-labelled). After the fifth restart of its first node, the gateway had not returned within 48 slots.

**Cause.** The probe interval doubled with each return, without a limit or a reset.

**Fix.** It is at most 64 slots. It starts over after 32 slots on the preferred node, and when that node has refused or reset a connection. A reset after only a few slots would have undone the backoff for a node that withholds transfers, which takes four blocks to detect.

**Tests.** `TestPoolReturnsToItsFirstNodeAfterEveryRestart`, which failed before.

**Cost.** A first node that answers probes but is useless is tried every 64 slots for ever.
