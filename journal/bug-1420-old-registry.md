# 1420: one node's old state kept a revoked gateway key valid

Found by an independent test of the gateways (model-labelled). With a state older than one that the gateway had seen, the same node stopped all instant payments instead, which is 1427.

**Cause.** `fetchRegistry` accepted a proved state of any age as a success.

**Fix.** It reads through `CallAt` with [the minimum position](minimum-position.md), so that node is left.

**Test.** `TestRegistryIsNotOlderThanAVerifiedProof` failed before. The script passes.

**Cost.** None while a node is current.
