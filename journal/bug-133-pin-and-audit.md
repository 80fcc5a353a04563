# Bug 133: `receipt pin` printed a retired set, and `audit` passed a diverged node

Found by an independent test of payment files and reports (model-labelled). Both exited 0, on a syncing and on a diverged node.

**Cause.** `pin` accepted a proof of any age, and `audit` refused only `syncing`.

**Fix.** `pin` calls `Pool.CheckAbsence`, and `audit` requires `ready`.

**Test.** `TestPinNeedsCurrentNode`, `TestAuditRefusesDivergedNode`.

**Cost.** `pin` can wait up to two slots. In a stall and in protocol version 1 it needs `--own-nodes`.
