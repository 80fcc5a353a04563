# 1200: after a preview, no backup replaced a dead proposer

**Found by** an independent test at the system's limits (model-labelled).

**How it showed.** With a backlog, a slot whose proposer's signer had died stayed empty, and so left a backlog for the next one.

**Cause.** SEGMENT-STATUS-1 reported a preview as an import for its whole slot, and signers make no view change during an import.

**Fix.** A preview counts for the slot's first third. That alone would have released all three backups at one instant, and split the votes. So the end of an import now counts as progress in the signer, and the turns start again from it. All clients stop previews at the same age of the head.

A cap in the signer alone was rejected: it cannot tell a preview from a large block that is really arriving, and displacing those would lower the capacity under overload.

**Tests.** The case `segments/silent_preview` failed without the fix. So did `TestImportingBlockDelaysAViewChange`, which had expected the release at once, and now expects each backup's turn. The script passes.

**Cost.** By the rules, the first backup continues such a slot after 3.1 s, and not 1.1. After an import that ends without a block, it waits 1.1 s longer than before. A previewed block that is over 3.1 s late can now be displaced. The capacity was not measured again.

Each client's fix, tests and figures: [heron](bug-1200-heron-preview-held-backups.md), [coot](bug-1200-coot-preview-and-waits.md), [teal](bug-1200-teal-preview-and-waits.md).
