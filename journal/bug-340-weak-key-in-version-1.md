# Bug 340: a version 1 block may spend from an account with a small-order key

Known from the specification, and shown by an independent test of the operator's tools (model-labelled).

**How it showed.** A 0.1.0 proposer included a transfer with an all-zero signature, and all three clients finalized it. Current programs neither accept nor propose one.

**Cause.** Version 1 verifies by ZIP-215, under which anyone can sign for such a key. The block cannot be made invalid, because finalized history may have one.

**The attempt.** Fork choice left out each block with such a transfer, and its descendants, until it was certified. All three clients implemented that, and the money no longer moved. But it could halt finality ([bug 655](bug-655-orphaning-halted-finality.md)), which is worse, so it was undone. It also made coot replay every unfinalized block at a restart.

**Not tried.** The exclusion could end after 32 slots, when the block has normally long been outranked, which would free the locks.

**Decision.** No rule can repair version 1, and later versions refuse these keys. So no real network may be or stay at version 1: `genesis assemble` writes only the latest version, `genesis verify` refuses a version 1 genesis whose time has not come, and `doctor` fails on a real network at version 1. A stored genesis of version 1 still verifies, since its history needs it.

**Tests.** `TestVerifyRefusesANewNetworkOfVersion1`, and a row of `TestNodeChecks`.
