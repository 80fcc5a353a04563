# 1446: the dashboard and `doctor` missed two finalized chains

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** In the state of [1440](bug-1440-conflict-runbook-cannot-audit.md), the dashboard was amber with "Finality is at risk", and `doctor` said "Wait".

**Cause.** Only nodes that serve a finalized root were compared. With TLS a node that is not ready serves none (API-AUTH-2).

**Fix.** Such a node still reports its finalized position. If a chain that is finalized beyond it has no block there, the two conflict. The dashboard tests that, and so does `doctor` with each further `--node`; it compares roots where it gets them. For a syncing node alone, `doctor` names this cause and that command. A block at that position does not count as agreement.

**Open.** Two chains that both have a block at that position stay unseen with TLS, and one side's nodes alone cannot tell a conflict from a slow sync. Both need `node/syncing` to report more: the finalized root, and a conflict that the node has detected. A chain that restarts from old stores normally has a gap at that position, since its signers wait for their fence.

**Tests.** `TestConflictWithANodeThatServesOnlyPositions` failed without the fix. `TestSyncCheckNamesANodeWithAnotherFinalizedChain` tests a function that is new. `TestConflictAtTheSamePositionWithANodeThatServesOnlyPositions` is the expected failure. The script passes.

**Cost.** One request in a poll for each distinct position, before the timeline, of nodes that are not ready. `doctor` makes three more requests of its node, and five for each further one, concurrently and for at most 3 s.
