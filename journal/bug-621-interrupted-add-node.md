# Bug 621: an interrupted `member add-node` blocked every later one

**Found by** code reading in an independent test of the operator's tools (model-labelled).

**How it showed.** After a SIGKILL during key generation, the next run failed with `node.key: file exists`.

**Cause.** The keys are written before the contribution, which gives the next index.

**Fix.** The leftover directory is moved to `unlisted-*`, and the command says so. Nothing is deleted, and a configured node is refused, because the contribution may be an old copy. A lock on the member directory keeps a concurrent run's keys from being moved.

**Test.** `TestAddNodesAfterAnInterruptedCall` and `TestAddNodesMovesNoNodeThatIsInUse`, which failed before the fix.

**Cost.** The operator deletes the moved directory.
