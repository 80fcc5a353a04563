# Bug 606: the dashboard's conflict banner ends while the conflict lasts

A lead from an independent test of the operator's tools (model-labelled).

**How it showed.** Five of a devnet's six nodes and signers were restored from an older copy and cut off from the sixth, which had finalized slot 57. At slot 86 the banner showed the conflict. At slot 167 it was green: "No node reports a conflicting root". So was that of a newly started dashboard.

**Cause.** Finalized blocks were compared only with the downloaded 64 slots, and no poll remembered an earlier one's conflict.

**Fix.** For an older block, the agreeing node with the longest history is asked for its block at that slot. The nodes of a conflict are remembered until they agree, so stopping one side does not end it. In the same run the new banner stayed red to slot 247, also after the sixth node was killed, and a new dashboard found the conflict.

**Tests.** `TestConflictOutlastsTheWindowAndEitherSide` fails on the old code. `TestConflictEndsWhenItsNodesAgree` covers the end of the banner.

**Cost.** One request in a poll for each distinct old finalized block. If a conflicting node is retired, the dashboard needs a restart.
