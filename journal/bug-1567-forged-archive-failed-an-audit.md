# 1567: a forged first archive failed the audit of a correct node

**Found by** an independent test of the archive (model-labelled).

**How it showed.** `audit --archive FORGED --archive INTACT` exited 1, with or without a node. With one, the error named only the node.

**Cause.** Only the replay proves an archive's blocks, and it ran once, with the first location that answered.

**Fix.** `tryLocations` repeats a failed replay with each location first. The error of a node's audit names the archives. `sdk.TrySources` would not do: it also puts an archive before the node, which would hide the node's wrong block. Bug 1472 is the rest.

**Test.** `TestForgedArchiveFailsNoAuditBesideAnIntactOne` and three forgeries of `TestArchiveAuditUsesTheIntactLocation` fail without the fix. Its script passes.

**Cost.** Only after a failure, and with several locations: up to one more replay from the genesis for each.
