# Bug 593: with an accepted gap, a restarted outbox paid nothing while one node was down

**Found by** an independent reading of the bank tools (model-labelled), and then reproduced. Each new payment waited with `inconclusive` until every `--node` answered.

**Cause.** A gap is accepted once every node has confirmed the pruning, and that confirmation was only in memory.

**Fix.** It is stored in a frame of a new kind, which each snapshot repeats. A new process still reads what the answering nodes have, and waits for one that backfills. A gap that has changed needs a new confirmation.

**Test.** `TestAcceptedGapSurvivesRestartWithUnreachableNode`.

**Cost.** 33 bytes in each snapshot. With `--allow-history-gap`, a newly listed node that is down is not awaited.

**Alternatives and mistakes.** Ignoring unreachable nodes from the start would accept a gap while the one node with all history restarts.
