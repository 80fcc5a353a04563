# Bug 733: after its clock was ahead, coot kept orphaned blocks in a stall

Found by a search for other instances of [732](bug-732-slow-clock-shortened-coot-retention.md) (model-labelled).

**How it showed.** A node's clock was a day ahead for 8 slots. In a later stall it still had an orphaned branch 170 slots after a partition; its neighbour deleted it after 44. With the fix both took 38.

**Cause.** The next sweep was due 64 slots after the clock slot of the last one.

**Fix.** Sweeps follow the monotonic clock.

**Test.** `TestPruningResumesAfterTheClockWasAhead` failed before the fix.

**Cost.** None.
