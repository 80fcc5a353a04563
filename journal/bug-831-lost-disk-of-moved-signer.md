# Bug 831: the runbook for a lost disk did not restore a moved signer

**Found by** an independent test of the operator's tools (model-labelled), as a lead, and reproduced on a network.

**How it showed.** The restored `nodes/N` had no signer, and `signers/N` failed to start without `network/`. Importing the `record.json` of the move shortened the fence from seven slots to three.

**Cause.** The fix of bug 783 changed only the runbook for the move.

**Fix.** The runbook restores `signers/N` and copies `network/`. The backup omits `record.json`.

**Test.** None: only text changed. With those steps the signer voted.

**Cost.** None.
